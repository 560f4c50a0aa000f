# Two `tarn add` of one host at once both succeeded

- **Found by:** an independent test of the operator's commands.
- **Showed:** the cluster had two members at one address.
- **Cause:** the catalog refused the second command's ID. It took that for the ID of a node that had left, and tried the next without looking at the members again.
- **Fix:** after each such refusal it reads the map, and repeats all its checks.
- **Cost:** none.
- **Option that lost:** a rule in the catalog, which knows only the addresses that the nodes had at first.
- **Tests:** `cli.MembershipTest.OfTwoAddsOfOneAddressAtOnceOneIsRefused`.
