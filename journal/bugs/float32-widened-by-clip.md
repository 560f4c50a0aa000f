# Clipped float32 compared otherwise than the same values unclipped

- **Showed:** where `pr` was 0.2, `pr.clip(min=0) > 0.2` was true and `pr > 0.2` false.
- **Found by:** a tester (model) of the clients.
- **Cause:** every function of floats gave float64, and only float32 rounds the number that it is compared with.
- **Fix:** functions that never round, such as `maximum` and `absolute`, keep float32 as `where` does.
- **Tests:** `test_float32_that_is_passed_on_compares_as_before` in `tests/python/test_bits.py`.
- **Cost:** their results are saved as float32, and a bound is rounded to it, as in NumPy.
- **Tried:** nothing else.
