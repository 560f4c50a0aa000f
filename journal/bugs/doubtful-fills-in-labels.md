# A fill value among labels was settled by a guess

- **Found by:** an independent test of the fixes of imports.
- **Showed:** `formats/unwritten_label_of_an_axis_is_data` and `formats/older_export_loses_a_label`.
- **Cause:** an axis took a doubtful fill for data. And once no-fill mode no longer marked an export, an older export's label was taken for missing.
- **Fix:** both ask for `--fill`.
- **Tests:** the cases. The second first required an older export to import unasked, which no reader can do and still refuse a masked file.
- **Cost:** such files need `--fill`.
