# Programs waited for the name server though no address had changed

- **Showed:** after connections broke, calls waited for as long as no name resolved (`network/names_lost_after_connecting`).
- **Found by:** a tester (model) of the core.
- **Cause:** every new connection waited for a look-up of its own.
- **Fix:** a process dials the address that it last found, and looks the name up again meanwhile.
- **Tests:** the case.
- **Cost:** the first attempt after a host has moved goes to its old address, where the handshake or the connection fails. A new program still needs the name server.
- **Tried:** nothing else.
