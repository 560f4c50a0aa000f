# Variables of characters were misread

- **Showed:** exports that Python could not read, flags run together into a word, and damaged coordinates (`files/characters_become_bad_text`).
- **Cause:** bytes were taken for UTF-8, and the last axis always for a line, even one of no length.
- **Fix:** iconv converts from `_Encoding`. An axis of the main variable is never a line. Exports also convert text that was stored before.
- **Tests:** the case, and `test_text_becomes_utf8`. **Cost:** none.
