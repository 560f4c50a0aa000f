# `settle(name)` banned the name

**Showed** by reading: after a "no", no step of that name could be saved for a week, so a job that followed the manual could not run that step again.

**Cause.** The record could not tell a try that was in flight from a later one.

**Fix.** A named step reads its record as it begins, and its commit carries that log index. A "no" notes its own index, and
refuses only commits that began before it. Commits of format 3 carry none, and are replayed by the old rule.

**Tests.** `blocks.Calls.ADenialRulesOutJustTheTriesThatHaveBegun` and `Steps.MayRunAfterTheirNameWasSettledAsNotApplied`.
`Calls.EntriesOfFormatTwoAreRead` made its old bytes by cutting today's, so it now cuts more, and covers format 3 too.

**Cost.** Group format 4.
