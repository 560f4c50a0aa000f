# A failed `tarn user key` could not be repeated

- **Found by:** an independent test of upgrades and the operator's commands.
- **Showed:** with a group down, the command said to repeat it. Every repeat was refused, as its folder was not empty.
- **Cause:** it wrote the new key before it had confirmed the old one's end.
- **Fix:** it confirms first.
- **Test:** `bugs.hangs.failed_new_key_cannot_be_repeated`.
- **Cost:** a user gets no new key while some group can't confirm.
- **On paper:** a repeat that only confirms the key in the folder. An operator who meant to replace that key would be told that all is well.
