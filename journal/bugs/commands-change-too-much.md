# Commands changed more than they were asked to

**Found by** a tester (model) of the operator's commands. **Test:** `operate/commands_change_too_much`.

| showed as | cause | fix |
|---|---|---|
| `tarn share a bob nobody` failed, but shared with Bob | each user was a change of its own | all names are checked first |
| `tarn init` and `tarn add` took `HOST:PORT` for a host | nothing looked at it | they refuse it. The file's reader doesn't, or a cluster that has such a member could not be mended |
| `tarn add` or `tarn drain` undid another's change to `cluster.toml`, or an edit | each wrote the file as it had read it at its start | they lock its folder, and then read the file and the map anew |

**Cost.** None.
