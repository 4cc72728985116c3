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
readiness='jsonpath={range .items[*]}{.status.conditions[?(@.type=="Ready")].status}:{.metadata.name}{"\n"}{end}'
outdated=$("$@" get pods -l "app=lantern,role=store,controller-revision-hash!=$revision" -o "$readiness")

leaving() { [ -n "$peers" ] && [ "${1##*-}" -ge "$peers" ]; }

# The budget also counts pods that are leaving, and a dead one of those would stop the roll for good.
only_leavers_unready() {
  unready=$("$@" get pods -l app=lantern,role=store -o "$readiness" | sed -n '/^True:/!s/.*://p')
  [ -n "$unready" ] || return 1
  for other in $unready; do leaving "$other" || return 1; done
}

for pod in $(echo "$outdated" | sort | cut -d: -f2); do
  if leaving "$pod"; then
    echo "leaving $pod, which is no longer among the peers"
    continue
  fi
  echo "replacing $pod"
  # The budget's count lags a little behind a pod that has just become ready.
  tries=1
  until printf '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}}' "$pod" |
    "$@" create --raw "/api/v1/namespaces/$namespace/pods/$pod/eviction" -f - >/dev/null; do
    if only_leavers_unready "$@"; then
      "$@" delete pod "$pod" --wait=false >/dev/null
      break
    fi
    [ $((tries += 1)) -le 5 ] || exit 1
    sleep 2
  done
  until [ "$("$@" get pod "$pod" --ignore-not-found -o 'jsonpath={.metadata.labels.controller-revision-hash}')" = "$revision" ]; do
    sleep 1
  done
  "$@" wait "pod/$pod" --for condition=Ready --timeout "$patience"
done
echo "every store pod is up to date"
