# An edit made an array forget that its first axis was stacked

- **Showed:** `files/renamed_axis_loses_stacking`: five axes were exported as four.
- **Found by:** a tester (model) of the fix for large coordinates.
- **Cause:** the stacked axes were known only from the stored variable, which an edit replaces with the one that it saw.
- **Fix:** the stored field keeps them apart from that.
- **Tests:** the case. **Cost:** one more member in coordinates 4. **Tried:** nothing else.
