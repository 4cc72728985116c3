#!/bin/sh
# Replaces the store pods that are out of date, unready ones first and one at a time.
# It evicts them, so the disruption budget refuses a ready pod while another is unready.
# If it stops, mend the pod that it names and run it again. Arguments go to kubectl.
set -eu
namespace=${NAMESPACE:-lantern}
patience=${PATIENCE:-10m}
set -- kubectl --namespace "$namespace" "$@"

generation=$("$@" get statefulset store -o 'jsonpath={.metadata.generation}')
"$@" wait statefulset/store --for "jsonpath={.status.observedGeneration}=$generation" >/dev/null
revision=$("$@" get statefulset store -o 'jsonpath={.status.updateRevision}')
peers=$("$@" get statefulset store -o 'jsonpath={.metadata.annotations.peers}')
outdated=$("$@" get pods -l "app=lantern,role=store,controller-revision-hash!=$revision" \
  -o 'jsonpath={range .items[*]}{.status.conditions[?(@.type=="Ready")].status}:{.metadata.name}{"\n"}{end}')

for pod in $(echo "$outdated" | sort | cut -d: -f2); do
  if [ -n "$peers" ] && [ "${pod##*-}" -ge "$peers" ]; then
    echo "leaving $pod, which is no longer among the peers"
    continue
  fi
  echo "replacing $pod"
  # The budget's count lags a little behind a pod that has just become ready.
  tries=1
  until printf '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}}' "$pod" |
    "$@" create --raw "/api/v1/namespaces/$namespace/pods/$pod/eviction" -f - >/dev/null; do
    [ $((tries += 1)) -le 5 ] || exit 1
    sleep 2
  done
  until [ "$("$@" get pod "$pod" --ignore-not-found -o 'jsonpath={.metadata.labels.controller-revision-hash}')" = "$revision" ]; do
    sleep 1
  done
  "$@" wait "pod/$pod" --for condition=Ready --timeout "$patience"
done
echo "every store pod is up to date"
