# No backup succeeded beside a large catalog and a busy user

- **Found by:** an independent model tester.
- **Showed:** with 350,000 arrays and two creations a second, a backup failed after 130 s. `backups/large_catalog_and_a_busy_user_stop_backups` shows the same with slow messages.
- **Cause:** a backup needs no edit during two listings and a snapshot, and a pause held each edit for only 3 s.
- **Fix:** if a paused try was too long for that and failed, the next holds edits until it ends, or for three times as long at most. The pause still lapses 3 s after the command falls silent.
- **Test:** that case.
- **Cost:** in such a catalog, creations, removals and named steps wait for one whole try, which is some seconds for each 100,000 arrays.
- **Option that lost:** to list only what has changed shortens a try, but the snapshot's two rounds still grow with the arrays, so it only moves the limit.
