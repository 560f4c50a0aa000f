# Loops that are made of several

Sorts, selections, long scans, and loops that first copy their input each run several loops that must act as one.

## The problem

0.6.0 built them from a user's `tarn::step`, in a loop that caught `Conflict`. That was a second policy of retries. It
[swallowed other steps' conflicts](bugs/select-swallowed-a-conflict.md), and
[locked too little or the wrong way](bugs/loops-of-parts-starved.md).

## The design

`in_parts` hands the parts to `in_step`, as the work of one rerunnable step, and makes that the thread's open step. So the
runner locks what a conflicting try has used, exactly as for a lone `forall`.

A part that meets a conflict, or needs the program, throws a private type up to the whole loop's `in_step`. It is no
`tarn::Error`, so the code between the two, which tries other ways after errors, can't take it for one.

A rerunnable step must leave nothing behind until it is saved:

- What its parts print is kept until the end, and dropped with a try.
- A part that has changed a variable, or would have to run in the program, is dropped. The whole loop then starts again
  under locks on all open arrays, where nothing is rerun. A lone serial loop already went that way.

## Options that lost

Both were rejected by reading, and not built.

- **Waiting for earlier saves before the old retry loop** would have cured the lost step alone.
- **Making each a `LoopTry` of several operations,** as a stencil is, needs the parts as `Status` functions. They are
  templates in the public headers, and call the public loops.
