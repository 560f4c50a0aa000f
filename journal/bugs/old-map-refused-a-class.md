# A drained node made programs lose a class that they had been granted

- **Found by:** an independent test of the operator's tools.
- **Showed:** while the node still ran, some starts with `TARN_CLASS=reserved` were refused.
- **Cause:** a program judged its class by the map of whichever node answered first.
- **Fix:** it asks the catalog before it refuses.
- **Tests:** `users/drained_node_refuses_a_granted_class`.
- **Cost:** none.
