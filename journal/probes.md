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
