# Joins took unlike files, depended on their order, and dropped the calendar

- **Showed:** `files/join_accepts_unlike_files`, `files/join_depends_on_the_order`, `files/join_drops_the_calendar`.
- **Cause:** each file was compared only with the first, by rules that were not symmetric. Units that UDUNITS takes for 1, WKT and
  the terms of formulas were not compared.
- **Fix:** a file is compared with every earlier one that was the first to speak of something, by symmetric rules, in the order of their
  names. Fractions keep their kind. EPSG codes and terms are compared. What files agree in, or only one says of the meaning, is kept.
- **Tests:** the cases, and `tests/files/test_one_set_of_rules.py`.
- **Cost:** a few files' coordinates are held in memory, in place of one's. A grid mapping along time becomes a single value.
