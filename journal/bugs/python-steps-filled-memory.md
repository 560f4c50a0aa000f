# Named Python steps filled the nodes' memory

- **Shows:** nodes of 256 MiB held 304 MiB after 1,500 steps on an array of 72 KB, and 1,091 MiB after 3,000.
- **Cause:** each step's new array got a copy of every earlier step's receipt, and the replaced one kept its own for a week.
- **Fix:** [ledgers](../ledger.md) have replaced receipts.
- **Test:** `steps/named_python_steps_fill_the_nodes_memory`.
