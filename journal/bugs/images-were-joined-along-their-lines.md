# Images with a time for each line were joined into one tall image

- **Found by:** an independent reading of the imports.
- **Showed:** two images of 2 by 2 cells became one array of 4 by 2, with each latitude twice.
- **Cause:** any coordinate with times made its dimension the one to join along.
- **Fix:** if that dimension's own coordinate holds places, a join or an append that would repeat one fails.
- **Tests:** `test_images_with_a_time_for_each_line`.
- **Cost:** such images need a time dimension. Strips of one image still join.
- **Tried:** on paper, never to join along places. That would refuse the strips, which join rightly.
