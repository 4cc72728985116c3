# A second shard for the cluster of ../kubernetes: see "Add a shard" in docs/deploy.md.
# For a third, copy this folder, change the namespace in all three files, and name every shard in add-shard.yaml.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: lantern-2
resources: [../kubernetes, add-shard.yaml]
# The store's own image is set in ../kubernetes.
images:
  - {name: lantern-admin, newName: registry.example.com/lantern, newTag: v0.1.0}
patches:
  - target: {name: worker|gateway|recorder}
    patch: "{$patch: delete, kind: any, metadata: {name: any}}"
configMapGenerator:
  - name: lantern
    behavior: replace
    files: [lantern.yaml]
    options: {disableNameSuffixHash: true}
