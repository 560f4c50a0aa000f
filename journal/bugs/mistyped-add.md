# A mistyped `tarn add` blocked every later change of members

Case and test: `operate/add_typo_blocks_membership`.

**Cause.** The catalog took a member that `cluster.toml` refuses, and both commands began by rewriting that file.

**Fix.** `tarn add` first puts the file that it would write through the file's own parser. If the catalog has a misfit all the same, from an earlier version
or from two operators at once, the commands leave it out of the file, so that it can be drained. A rule in the catalog's state machine lost: old logs hold such
additions, and must replay as they ran. `cli.MembershipTest.AMemberThatNoFileCanListIsDrained` shows the mending.

**Cost.** None.
