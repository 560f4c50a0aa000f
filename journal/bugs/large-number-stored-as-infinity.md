# A task's large number was stored as infinity

- **Found by:** an independent test of xarray, as a lead.
- **Showed:** a chunk that was declared as float32 and held 2.7e43 was saved as infinity.
- **Cause:** `storable` let any float into any type of floats.
- **Fix:** it refuses a finite number that would become infinite.
- **Test:** `test_a_task_stores_no_infinity_for_a_large_number`.
- **Cost:** one more conversion of each chunk that is wider than was declared.
