# A scan in place gave its operator a total as a term

- **Found by:** an independent model tester, in 0.6.0.
- **Showed:** a checked sum over a line of more than 131,072 elements threw although nothing overflowed.
- **Cause:** the first loop stores each stretch's last total over its term, and the second passed that to the operator before replacing the result.
- **Fix:** the second loop stops short of that element.
- **Tests:** `loops/scan_in_place_gives_its_operator_a_false_term`.
- **Cost:** none.
