# A test's first start never became ready

**Found by** a model that ran the tests on a loaded host. In one run of `every_procedure_of_operators_and_officers_runs`, the first depot was not ready within 180 s of its first start. The test had deleted its logs.

**What was tried.** A script repeated that start 900 times at a load of over 100, on 32 cores, with the medium on a port outside the ephemeral range. Every start was ready within 15 s.

**The likeliest cause, not proved.** The test bound an ephemeral UDP port for the medium, released it, and started the medium seconds later, in the background. Each node's radio on the host binds such a port.
A medium that finds its port taken exits, no script notices, and the nodes wait for ever. On that host, 6 of 14,266 released ports were taken two seconds later.
A program that takes the node's TCP port without the tests' reservation would show the same way.

**Fix.** Three test files had that race, and now reserve the medium's port as they do the nodes' ports. A failing test of the manual prints the end of each log.
