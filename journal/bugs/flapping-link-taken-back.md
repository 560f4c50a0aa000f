# A link that flapped every 9 s was used again each time

- **Showed:** the spell of 9 s had been taken out of `placement.Judged.ALinkThatFlapsStaysAside` (e40ff28), and failed when it was put back.
- **Found by:** the review of 0.2.0.
- **Cause:** a node was always taken back after 7.5 s.
- **Fix:** if its last good spell and its last bad one were both under 10 s, the hold is 9.5 s.
- **Tests:** that one, and `ALinkThatFlapsEveryNineSeconds...`. The test that a node is back within 10 s each time is unchanged.
- **Cost:** a link that has flapped is taken back 2 s later.
- **Tried:** a hold that doubles with each relapse, [earlier](../slow-machines.md#judging-sooner).
