# An independent check of clients' records on 0.6.0

An independent model tester ran the promises' kit on 3cbda2d2, on six cores that were over 80% busy. It made 396 faults and 199,306 operations, and saw no lost
write or wrong answer. The kit checks 89 promises, and all were exercised. The list's other 100 were not.

| seed | legs | verdict |
|---|---|---|
| 81001 | the standard pass | A call waited 16.7 s. **The kit itself failed:** it missed 3 planted lies, and its caller did not catch `VariablesChanged`, which may be why |
| 81002 | `varied`, `beyond`, `resumes`, `tables` | A call waited 23.8 s |
| 81003 | `seasons`, `ledgers`, `spells`, `meets` | All held |
| 81004 | `features`, `growth`, `flurry`, `saves` | A call waited 30.5 s |
| 81005 | `crowd`, `turns`, `classes`, `fulls`, `splits` | A call waited 30.2 s, apparently for memory |
| 81006 | `changes`, with damage and recovery | All held |
| 81007 | `syncs`, `varied`, `links` | A call waited 10.4 s beside a slow disk |

Each of those waits breaks a limit. They resemble the known ones, but were not traced.

The same tester's drawn steps, 4,933 of them with rivals and 142 faults, met only the known bug of handles that are 64 apart. By reading, it found
[a `put` that saved zeros](bugs/resident-step-ran-out-of-memory.md) and [two states of no instant](bugs/overlapped-step-read-no-instant.md).

Whoever runs the kit again should have its callers treat `VariablesChanged` as an error that wrote no array: in `record.hpp`, `forms.cpp` and `model.cpp`, wherever they catch `tarn::Error`.
