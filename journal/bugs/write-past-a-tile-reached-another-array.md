# A write past a tile was saved in another array

- **Found by:** an independent model tester, as a lead.
- **Showed:** a body of `for_tiles` wrote one row past its tile, and the row was saved in the loop's next array.
- **Cause:** tiles are plain spans, and an iteration's lay side by side in one allocation.
- **Fix:** each tile or line lies between guards of one row, from 64 bytes to 64 KiB. If one has changed, the loop fails before anything is put.
- **Rejected:** checking `Tile::operator()`. It would keep bodies from being vectorised, and miss the span's own `[]` and pointers.
- **Left:** a write that jumps over the guard, a column past a row's end within the tile, and reads are not seen. They are undefined, as for any span, and the manual says that tiles are unchecked.
- **Cost:** two rows are filled and compared for each tile.
- **Test:** `loops/write_past_a_tile_is_saved_in_another_array`.
