# One name that didn't resolve kept programs from every node

- **Showed:** half of all new programs failed, and the rest waited 10 to 20 s (`network/lost_name_stops_programs`).
- **Found by:** the review of 0.2.0.
- **Cause:** Asio looks names up on one thread for the whole process, and waits for it at exit.
- **Fix:** each look-up has a thread of its own, which nothing waits for.
- **Tests:** the case.
- **Cost:** a short-lived thread for each connection to a host that is given by name.
- **Tried:** nothing else.
