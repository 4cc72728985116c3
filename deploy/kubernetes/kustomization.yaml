# docs/deploy.md says which secrets to make first.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: lantern
resources: [store.yaml, worker.yaml, gateway.yaml]
# An upgrade takes these in turn, from the top: see docs/upgrade.md.
images:
  - {name: lantern-store, newName: registry.example.com/lantern, newTag: v0.1.0}
  - {name: lantern-gateway, newName: registry.example.com/lantern, newTag: v0.1.0}
  - {name: lantern-worker, newName: registry.example.com/lantern, newTag: v0.1.0}
  - {name: lantern-recorder, newName: registry.example.com/lantern-recorder, newTag: v0.1.0}
configMapGenerator:
  - name: lantern
    files: [lantern.yaml]
    # An edit restarts nothing, where a new name would restart every role at once.
    options: {disableNameSuffixHash: true}
