# 4700. A run that was cut short left no report

**Found by** a model that played `fleet-cells.yaml` on 350 machines. Its limit ended the run while 37 hosts were still reading logs back, so it gave no gap and no verdict.

**Cause.** One context ran the servers, the clients and the verdict. A signal, or the failure of any host, ended all three. The last reads kept to half of the store's own budget, in batches that each waited for their slowest read, and the clients went on with all their media meanwhile.

**Fix.** A host that fails or is interrupted closes its record at once, and then only serves it. Host 0 judges the hosts that still answer, and lists what is missing under `not_checked`. Such a run always fails. A host that is silent for 20 s counts as lost. The controls ignore the signal, since a terminal sends it to them too.
The last reads are paced by the store alone and take 30 s at most, and the clients stop their media first. They still read every log whole, unless the run was interrupted.

**Tests.** `TestFaultsOfARunThatIsCutShortLeaveItsReport` interrupts, kills and freezes a second host. `share.TestTheLastReadsEndInTimeAndSayWhatTheyLeftOut` plays the reads in virtual time. A stuck upgrade takes the same path, and has no test of its own.
`TestAllHostsTogetherKeepToTheBudget` now holds the reads to the simulator's budget only until the record is closed. A model that had not written the change checked that.

**Gain.** One cell's logs were read back in 5 and 7 s, and in 11 s with twice the people. Before, reading and judging together took 14 s in one run.

Judging grew with the square of a path's silences, all on host 0, which also sent each host the same evidence for each worker of a machine. `BenchmarkLatenessOnNoisyHosts` plays one host of a noisy fleet. In three turns it took 174 to 185 ms and 5.8 MB before, and 41 to 43 ms and 1.9 MB after. A fleet has 140 such hosts.

**Cost.** Host 0 pings each host once a second.

**What failed.** We first gave each host 5 s for each step after an interruption. Judging then took 12 s in an overloaded cell, which would have lost its people. Pings cannot stand in for that limit either, since they wait behind the evidence.

**Weighed and left.**

- The last reads could begin where the last routine read ended, which would leave out most of the bytes. They would then miss a record that had changed since it was read, so only an interrupted run does that.
- One cell took 2 s to start and 9 s to warm up, which is its `warm_up_rate`. That rate is part of the workload.
- An upgrade still prolongs a run, since a wave that is slow is a finding. A signal now ends that wait and keeps the figures.

We could not say why those 37 hosts took 160 s, where one cell's took 14. Their logs were lost with the report.
