# The first faults of a graph's world

- **Found by:** an independent model tester, before any release.
- **Showed:** a set whose members referred to it arrived empty. `match` and `type` took the stand-in from `getattr(config, name)` for no tuple.
  To empty a copied set took quadratic time, and 50,000 small objects made a graph ten times slower.
- **Cause:** the set was made from a list that was still being unpickled. A stand-in notices only calls of its methods. An ordered set listed its items at
  each `pop`, and each object was pickled again on every node for its checksum.
- **Fix:** such a set is made empty and then filled. Small tables always travel with their module's code, a module that tasks look attributes up in travels
  but for its large arrays, and stand-ins take part in patterns. `pop` takes constant time. A small constant is listed, and not pickled.
- **Tests:** `tasks/set_that_its_members_refer_to_is_empty_in_a_task`, `setting_found_by_getattr_has_another_type_in_a_task`,
  `emptying_a_set_in_a_task_takes_quadratic_time`, and `test_tasks_world.py`. None bounds the time for many objects.
- **Cost:** 50,000 objects took 4.7 s on a busy machine, and 1.6 s with 0.6.0. Listing small records in place of pickling them twice has since cut the
  program's processor time from 1.6 s to 0.8 (0.4 with 0.6.0), and the whole from 6.0 s to 2.7 (0.8), on three saturated cores. `type(x)` is still wrong for a large or unusual global that only `globals()` finds, and for a set that keeps its order as a subclass.
