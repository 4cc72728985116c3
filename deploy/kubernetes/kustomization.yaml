# docs/deploy.md says which secrets to make first.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: lantern
resources: [store.yaml, worker.yaml, gateway.yaml]
images:
  - name: lantern
    newName: registry.example.com/lantern
    newTag: v0.1.0
configMapGenerator:
  - name: lantern
    files: [lantern.yaml]
