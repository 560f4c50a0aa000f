# A long listing missed or repeated an array

- **Showed:** with 40 MB of attributes, half of the listings beside a rename had the array twice or not at all. Release 0.2.0 refused such a listing.
- **Found by:** a reviewer (model) of the manual, which excused it.
- **Cause:** a listing of over 32 MiB is read in parts, and each was of its own moment.
- **Fix:** each request says which arrays the client has. The reply gives others, and says which of those are gone. So the names are all as of the last reply.
- **Tests:** `store/long_listing_misses_an_array` and `store/long_listing_fails_beside_creates`.
- **Cost:** 8 bytes for each array in a later request. An array's attributes may be from an earlier part.
- **Tried:** starting again whenever a checksum of all names changed. That failed after 30 tries if arrays kept coming and going. Also one reply for everything. At 190 MB that held up other calls to the catalog for 23 s in one run, and cost it its majority for 30 s in another.
