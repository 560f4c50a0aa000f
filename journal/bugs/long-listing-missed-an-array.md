# A long listing missed or repeated an array

- **Showed:** with 40 MB of attributes, half of the listings beside a rename had the array twice or not at all. Release 0.2.0 refused such a listing.
- **Found by:** a reviewer (model) of the manual, which excused it.
- **Cause:** a listing of over 32 MiB is read in parts, and each was of its own moment.
- **Fix:** each part carries a checksum of all the listing's names and IDs. If two differ, the client starts again.
- **Tests:** `store/long_listing_misses_an_array`.
- **Cost:** such a listing fails after 30 tries if arrays never stop coming and going: `store/long_listing_fails_beside_creates` is expected to fail. The reply to `List` has one more field.
- **Tried:** one reply for everything. At 190 MB that held up other calls to the catalog for 23 s in one run, and cost it its majority for 30 s in another.
