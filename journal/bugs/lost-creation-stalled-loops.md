# A lost creation stalled a job's loops on its other arrays

- **Found by:** an independent test that checked a record of clients' requests.
- **Showed:** `recovery/lost_creation_stalls_other_loops`. The next loop waited for all of `TARN_WAIT`, on a cluster that was whole.
- **Cause:** a loop's snapshot covers every open array. A request for one that the catalog doesn't know waits, as the nodes may yet get their own
  folders back. Only after that wait did the program forget the array.
- **Fix:** once the catalog has recorded a loss, such a request fails at once.
- **Cost:** none.
- **Test:** that case.
