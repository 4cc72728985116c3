# 810. A viewer was shown the same instant twice after a crash

**Found by** `make audit SEED=1388803183 HOSTS=1`, in `cut-worker-from-store` ([705](705-the-audits-runs-and-open-finds.md)). `docs/promises.md` had meanwhile been loosened to allow a repeat. That sentence is gone.

**There were two causes, and the one that we had blamed cannot have been the audit's.** The audit compares the last frame of one epoch with the first of the next. Its record was not kept, so that the second cause was its find is inferred.

## Within the new epoch

A viewer started on the smallest layer's keyframe, and then took her own layer's keyframe of the same instant. The rule allowed for that on purpose, and a viewer who had asked for a keyframe was exempt from it altogether.

**Fix.** `forward/entry.go` now has the one choice of a keyframe, in place of three special cases. For 3 s after a crash a keyframe must be later than all that the slot has sent, with no exemption.
By itself that would put a layer that is always a little late out of reach. So a slot that waits to change layers keeps in step with the layer that it wants, by up to 150 ms.

**The price.** A viewer who has started on a smaller layer keeps it until the next keyframe, a second later. So she first waits 50 ms for her own. With no wait, `TestVideoIsWholeAtOnceAfterLeavingAnImpairedWorker` failed.

## Across the epochs

An owner that is cut off from the store goes on forwarding. A publisher can turn to the successor between two layers of one instant. The viewer then has the small layer from one owner, and the large layer's keyframe from the other.

| How the keyframe comes | Fix |
| --- | --- |
| A Go application writes the next layer after the nomination | The client leaves that frame out, and asks the application for another keyframe |
| It is sent again on a NACK, and none of it came by itself | No slot starts on it, unless it was due after the publisher turned |
| It waited in a browser's pacer while another layer went past | No slot starts on it if it was due 15 ms before both the takeover and the publisher's first packet |

**Rejected.** Refusing every keyframe from the first 10 ms after the turn. With no network delay, about a third of the good ones fall there, and each would cost 300 ms.

**Tests.** `TestAfterACrashAViewerReachesALateLayerAndIsShownNoInstantTwice` replaces a test that demanded the repeat. A model that did not write it found it stricter.
It and `TestNoViewerStartsOnAKeyframeWhoseInstantACutOffOwnerHasShown` each fail under their mutant. `TestNoKeyframeRepeatsAnInstantThatACrashedWorkerHasHad` has the client, and `TestNoViewerStartsOnAResentKeyframeThatWentToACutOffOwner` the NACK.

**Left.** The last row goes by time, since a page cannot steer its pacer. So a browser's keyframe that is split within that margin could still repeat an instant, if the old owner's frame also reaches the viewer before any news of the new epoch. We have not seen that.
An ordinary change of layers, with no crash, can show one instant in both sizes, as it always could.

Since [parity](../parity.md), her wait for her own layer ends once the publisher has been silent for 5 ms.
