# What the loop engine's shortcuts assume

[A prediction that nothing checked](bugs/block-taken-for-overwritten.md) saved rubbish. So each other shortcut was read for what it assumes, and for where that meets what really happened.
This was reading, not proof. "New" marks the checks that it added.

| shortcut | assumes | checked by | if it is false |
|---|---|---|---|
| plans | a body's addresses don't depend on values | the inspection has no values, and faults if it loads one (`PlannedRunner::inspect_row`) | no plan |
| | nothing else that they rest on has changed | `LoopPlan::fits`, at each launch: the words that the inspection really loaded, globals, settings and layouts | a new plan |
| | a piece's boxes have each iteration once | `PiecePlanner::finish` and `join_runs` (new) | the worker stops |
| | the pieces fill a block | nothing, so this is **deleted** | |
| streams | each loop runs wholly by its pattern's plan | `PlannedRunner::advance`, and the words in `PlannedLaunch` | replayed loop by loop |
| | it reads, overwrites and writes where its pattern did | `Streams::add_effects`, against the workers' reports (new) | replayed loop by loop |
| | a home has as many readers as in the pattern | one more finds its launch gone (`Service::find`) | replayed loop by loop |
| | the loop can't fail | false for a crash. It is now [put off only in a deferred step](bugs/streamed-loops-error-missed-its-handler.md) | the step fails |
| tiles | they cover each block once | `Draft::note_filled` and `Draft::open` (new) | the worker stops |
| | a sweep stores all of its tile | only by tests, which now fill fresh blocks with a pattern | |
| | the body stays within its radius | the sweep notes its real reach | the loop fails |
| dense rows, windows and stages | reads stay in the blocks at hand | a test of each row, trace or batch before it is used | the general version runs |
| lanes | a batch of calls can run together | a batch that fails is made again call by call (`Lanes::run`) | that call's iteration fails |
| convoys | no loop uses what an earlier one writes, or prints | `join_convoy`, from the real reads, writes and output | replayed one by one |
| segments | the statics are only scratch space | fingerprints at every seam (`segments::join_up`), and [no output](bugs/serial-loops-output-was-cut.md) (new) | one worker runs the loop |
| stand-ins | the silent node holds no writes, and has exchanged no work | `WorkerGroup::needs`, and each worker's record of its real calls (`Peers`) | the step is replayed |
| early uploads | a finished block won't be written again | writing to a page drops its upload (`Pager::hold`), and the save takes only a durable one of its own transaction | it is uploaded again |
| kept copies | the last launch didn't write that array | that launch's real writes (`LaunchBlocks::keep_copies_of`) | they are dropped |
| prefetches | the loop reads what it did last time | values are fetched in this launch, and a place is empty until its reply has come (`Prefetch::find`) | an ordinary read |
| footprints | a lone loop touches the same groups as last time | a block outside the snapshot has no home (`LaunchBlocks::home_of`) | a wider snapshot |
| overlapped steps | the shared snapshot is still current | [`Chain::check_is_current`](bugs/stale-read-after-an-overlapped-step.md) (new), and the commit's claim | the step waits for a new one |

That a compiled version of a body does what the general one would can't be checked while it runs, short of running both. `tests/bodies` compares them.
