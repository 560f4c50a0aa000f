# Where the nightly's time goes on 400 machines

## The question

The nightly has never run on the lab's 400 machines, and on 128 it did not finish beyond memory. Before the engine is redesigned: does it finish now that a
slow spell restarts nothing? How far is it from the hardware's limit, and is the rest busy machines, the last few, or waiting? One machine can't say, as
it has neither 1,600 cores nor uneven disks and links. Four machines first try the scripts, so that 400 never wait for a mistake in them.
