# 161. A fault while a store grew or shrank cost too much

**Found by** a model that tested the fix of [90](090-helm-five-nodes.md) against a real Kubernetes API server, with a stand-in for the kubelet.

| Showed as | Cause | Fix |
| --- | --- | --- |
| With five names, three nodes and one of them down, a killed worker cost 1.55 s and not 60 ms | The nodes that must miss a worker were counted from `--peers` | They are a majority of the voters |
| If all pods restarted between the two steps they waited for the new nodes, which the chart refused to start | It insisted on a finished roll | With no pod ready it does not |
| Five could not become three if a leaving pod was dead | The disruption budget counts that pod | The script deletes a pod itself if only leaving ones are unready |

**Test.** `TestTheQuorumIsOfVotersAndNotOfNames`. `TestTheChartAddsStoreNodesOnlyOnceTheOthersKnowThem` gives Helm the running set in a file, and `TestTheRollPassesOverTheBudgetOnlyForPodsThatAreLeaving`
gives the script a stand-in for `kubectl`. Each fails with its fix taken out.

**Cost.** If both leaving pods are dead, each restart stops changes until that node is back.
