# Where the time goes

**Question for an idle machine.** Beside other work, 150 real processes had a p99 of 10.9 s on `counter`, against 8.5 s in the simulator. Is that the host's load,
or does the product lose time that the simulator does not model? And what gives way first on real processes, under more load and with more depots?
The development machine is never idle for long enough, so one idle 32-core machine answers it. More machines would put a network between the nodes and the medium,
which a radio does not have.
