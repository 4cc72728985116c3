# Keeping the probes in step

The probes are outside programs that play each known bug against real processes. They were written for commit c2244db, and are kept apart from this repository.
Two patches bring a copy of them up to date. Apply both with `patch -p1`, in the folder that holds `probes/`.

**[probes-setup.patch](probes-setup.patch)** changes only how a cluster is set up. `--found` no longer founds a store, so each rig also runs `lantern init`, with a fixed id and the shard's place.
The scenes about the wrong store give the fleet that id in `--store`. Without it `old-machines` cannot start its fleet, since only three of its six addresses are live. The rigs still start c2244db.

**[probes-judges.patch](probes-judges.patch)** changes the judges of three soaks, which failed on rules that were changed on purpose. Their workloads, seeds and limits are the same.

- Two took the `events.lost` of a founding or a restart for a fault. One for a single room still is.
- `answers soak` assumed that a meeting starts blank, and that a room with no meeting gets 404. A meeting may now start with a value that the API set before, and all its rosters must agree on it.
  The judge does not check that this is the latest such value. A separate run of 19,000 calls against a model of saved rooms did.
- `client chaos` allowed no event from before the roster, though in c2244db too a repeated join brings the messages since that join. It now demands exactly those.

The models that tested the fixes wrote the second patch, and another model read it.

Five probes of older bugs are left failing, since they demand what has been deleted. `store/short-rollback`, `store/late-rollback`, `operator/restored_unnoticed` and `operator/k2` expect a late era
([generations](generations.md) replaced those). `api/slow-hooks` takes the founding's `events.lost` for a starved room.

`media held-indexes` draws its faults with no fixed seed, and can kill its only room's owners often enough to put that room in quarantine. It then says that the viewers have no video.
One run in five printed that, with no index used twice. Its logs were not kept, so the cause is inferred. With kills alone, this build and c2244db both print the same three lines at the same intervals. The probe is unchanged.

`examples/recorder` has been deleted, so the first patch also takes it out of the build line of `client/run.sh`. The probes that run it, in `client` and `hosts`, no longer can.

`answers soak` once said that two new tokens were barred. An admin had removed that identity 67 ms before the first refusal, and 333 ms before the meeting's end. A log can be read only during its meeting,
so the judge had probably not seen the removal. That is inferred, since it did not print when the tokens were issued. It now prints that, and also takes the call's answer as evidence of a removal. Another model read that change.

## The probes of bugs 1 to 99, on 84afafbb†

148 of the 169 were played, up to eight at once on three cores. 140 were right at their first run, and the other eight as follows. The last five rows were played again on 9c299c15†.

| Probe | First run | Second run |
| --- | --- | --- |
| `api/key-forgotten`, `leads/stale-key`, `leads/lost-notice` | Our own limit of 500 s ended them, and they wait longer than that | Right |
| `kernel/debian` | **Wrong:** in the emulated machine no store node answered for a minute | Right, unchanged, with the cores to itself |
| `media/screen-each` | **Wrong:** all 69 rooms had a gap of 200 ms or more, while two other rigs filled the cores | Right, unchanged, with the cores to itself. The longest gap was 80 ms |
| `operator/helm_three_to_five` | The chart refuses its one step | Right, with the two steps that `values.yaml` now gives |
| `sdk/publish-alone` | It relied on bug 48 to rebuild a connection | Right, when the store and the owner restart together |
| `media/screen-clock` | Its screen ignored keyframe requests, and a crash no longer calls `OnLive` for it. The changelog says so | Right, when it answers them |

That overload caused the two wrong runs is inferred. The first patch has the three changes. These 21 were not played:

| Probes | Why |
| --- | --- |
| The five `leads/upgrade-*`, `operator/k7_rollback`, `rollback_blocks_a_name` and `new_era_in_upgrade`, `video/padding` and `video/dom` | They run the first release's servers or client |
| The five that are named above as left failing | They expect a rule that has changed |
| `client/clipped`, `client/recorder-blocked`, `hosts/recorder-hangup` | They run the deleted example recorder |
| `scenario/two-zones-cut`, `full-fleet-kill` and `brownout-and-kill` | They need far more than three cores |

## The probes of browsers, hosts and the SDK, on 74ec3b63

53 were played, up to three at once on four cores. 50 were right, and three could not run.

| Probes | Result |
| --- | --- |
| The eleven of `hosts` | Right, with the last release's `examples/recorder` put back for their build |
| `sdk/publish-alone` | It was played without the first patch, and did not get its precondition |
| `calls/share`, `calls/pip` | They crashed with no verdict. The first needs Xvfb, which was not installed. We did not read the second's log |
| The other 39, with `video/padding` and `video/dom` | Right |
