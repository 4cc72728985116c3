# 4121. Changes of the chart stopped workers, and a rollback ran `lantern init`

**Found by** a model that followed the manual as a new operator, on a real API server.

**Showed as** 11 of 12 workers' pods being deleted when autoscaling was switched on, an autoscaled fleet of 20 falling to 3 when `cells` was set, and the founding Job returning at a rollback to the first revision.

## The number of workers

**Cause.** A scaled Deployment left `replicas` out, and Kubernetes sets a field that is taken away to 1. Setting `cells`, or switching autoscaling off, put the minimum in its place.

**Fix.** At the switch the chart states the number that is running. It leaves the field out again as soon as that is harmless, which is when Helm applies on the server and the autoscaler owns the field. It refuses to end a group's autoscaling at a lower number than is running.

**What we rejected.** Always stating the running number is simpler. But every revision would then hold a number, and every rollback of an autoscaled fleet would set an old one or fail.

**Left.** A rollback to a revision that states a number still sets it, or fails with a conflict under Helm 4. Helm renders nothing at a rollback, so a chart cannot correct that.

## The Jobs

**Cause.** A rollback applies the stored manifest, and the first one has the Jobs.

**Fix.** Each Job takes its last argument from a ConfigMap that is a hook. Every upgrade writes `--help` there, and a rollback leaves hooks alone. So the Job returns, and founds nothing.

**What we rejected.** We wanted no Job to return at all, and found no way. Helm waits for any Job that is a hook. Before the installation there is no store for it to found, and after it `helm install --wait` would first wait for workers that need the store.
A deadline in the Job would depend on the clock of Helm's machine, and would make every rendering differ. The finder's probe looks only for a Job, and so still reports the bug.

## Tests

`TestNoChangeOfAutoscalingStopsWorkers` and `TestTheJobsDoNothingAfterARollbackToTheFirstRevision` in `cmd/lantern` replace the two marked tests. The first of those asked `helm template` for a number, which would have reset the fleet at every sync of a tool that applies its output.
We played 15 upgrades and rollbacks on a real API server with Helm 4.2, both applying on the server and patching from the client. `kubectl scale` stood for KEDA, and no pod ran.

**Cost.** One more ConfigMap, which `helm uninstall` leaves behind. Whoever upgrades needs the right to read Deployments, and ScaledObjects where KEDA is installed.
