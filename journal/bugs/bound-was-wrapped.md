# `lower_to` wrapped its bound before it compared

- **Found by:** an independent model tester, in 0.6.0.
- **Showed:** an int32 map of first frosts held -1, as days without frost offered the largest `Index`.
- **Cause:** the parameter had the element's type, so C++ converted the argument silently.
- **Fix:** the bound keeps its own type. One beyond the range on the side that is never kept changes nothing. One on the other side, or a NaN for integers, fails the loop. The other new calls take typed spans, or convert as an assignment does and say so.
- **Tests:** `loops/bound_is_wrapped_before_it_is_compared` and `bounds_of_other_types_are_compared_exactly`.
- **Cost:** two comparisons, only where the types differ.
