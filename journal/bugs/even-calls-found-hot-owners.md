# Even calls took every owner for a hot one

- **Found by** a test: the cost model's grid, on three nodes.
- **How it showed:** calls of over 2 µs that were spread evenly fetched and copied, and took up to 2.6 times as long as shipping them. The report said that 87% of them had a hot owner. No answer was wrong.
- **Cause:** a worker queues its own long calls as it does others', and so counted itself among its callers. A model divides its demand for others' blocks by that count, so on N nodes each owner seemed to have
  N / (N - 1) times the mean. An owner is hot from 1.2 times, which is six nodes.
- **Fix:** `Launch::note_caller` leaves the worker itself out.
- **Test:** `bugs.loops.even_calls_find_no_hot_owner`.
- **Cost:** none.
