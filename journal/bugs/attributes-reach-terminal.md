# One user's attribute steered another's terminal

- **Showed:** `tarn ls` printed escape sequences and forged rows (`operate/attribute_reaches_terminal`).
- **Cause:** `ls`, `stats`, warnings and errors printed attributes as they were.
- **Fix:** all of `tarn-files`' output escapes control characters, C1 too, and bytes that are not UTF-8. Its JSON is ASCII.
- **Tests:** the case, and `test_text_does_not_steer_the_terminal`.
- **Cost:** none.
