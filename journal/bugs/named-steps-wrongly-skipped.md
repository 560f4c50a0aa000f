# Named steps were wrongly skipped

**Showed as** `loops/named_step_after_rename` and `manual/idle_named_step_is_skipped`: a job went on with zeros.

**Cause.** A step's record held the names that its arrays had when the program first opened them. And the record of a
step that wrote nothing held no arrays, so none was ever removed.

**Fix** (`caller/library/step_names.cpp`). The names are asked of the catalog when the closure ends. The catalog keeps each array's last 16
names, so a step is not skipped if another array has any name that its own has had since. A step that writes nothing
records the program's open arrays. If one of them is gone or replaced, the closure runs, and the arrays that it then writes decide.

Two simpler rules lost. With no record at all, or with one that lapses when any open array goes, a job that resumes would run an old day on a later state.
Treating the open arrays as written makes a job that keeps its inputs throw for ever.

**Tests.** Both cases, `tests/library/scenarios/step_names.cpp`, and `blocks.Calls.TheNameOfAnIdleCallGoesToOneTryThatKnewOfIt`.

**Cost.** Group format 4, and a list in catalog format 4. A named step asks the catalog once before it is saved, and so needs its majority. An idle
step's closure may run again. For the records of earlier releases, see [old-step-names.md](old-step-names.md).
