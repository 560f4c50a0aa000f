# Four more ways into the C library's state

**Showed** as other numbers than a plain loop's, with no error. **Found by** a tester (model) of the clients, as leads. `optind` and `thrd_create` came from trying their kin.

| a body used | cause | fix | test |
|---|---|---|---|
| `tss_get` | only `pthread_getspecific` was refused | it is refused too | `bodies/c_threads` |
| `thrd_create` | it doesn't call `pthread_create` by name, so the body's stack was moved from under its thread | it is interposed too | the same |
| `signgam` or `optind`, in code compiled with `-fPIC` | they travelled only if the linker had copied them into the executable | the executable then takes them over before `main` | `bodies/c_library_variables` |
| `localtime_r`, after `main` had used one zone and set `TZ` to another without `tzset` | `main` kept the old zone, and workers got the new | the caller notes which was read last, and such a call fails the loop unless a body has read the new one | `bodies/zone_without_tzset` |

**Cost.** If a program's own library names `signgam`, a loop that calls `lgamma` is serial, as it already was if the executable did. `mktime` and `tzset` take one more lock.

**Tried.** On paper, sending the old zone. `strftime` and others can read `TZ` unseen, and each one that we missed would be a new wrong answer. And calling `tzset` at each `setenv`, which
would change what `main` itself computes.

**Later.** A tester (model) of the fix found that `gmtime_r` and `timegm` read the first zone too (`bodies/zone_read_by_utc_calls`). The same tester found a needless refusal: the new `TZ` may
be another spelling of the old zone, such as `UTC0`, or `strftime("%s")` may have read it (`bodies/same_zone_is_refused`). That `strftime` now counts as a read. If both zones have one fixed offset,
the call goes ahead, with the abbreviation that `main` would get. Two unlike zones that agree only at the times asked for are still refused, and the message's cure works there.

`program_invocation_name`, its short form and `error_print_progname` were the worker's, so `error` and `warn` printed another name. They now travel with each launch
(`bodies/programs_name_is_the_workers`).

A name that a body gives the program was [mended later](bodys-name-for-the-program-was-lost.md), as was its `tzset` (`engine/bodys_tzset_is_lost`).
