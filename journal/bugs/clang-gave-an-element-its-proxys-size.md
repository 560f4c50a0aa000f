# clang gave an element its proxy's size

- **Found by:** a review. An independent model tester reproduced it.
- **Showed:** ten floats took 1,040 bytes by `sizeof a(i)`.
- **Cause:** only the plugin for g++ refused it. Ours for clang saw only the optimiser's code, where the size is a constant.
- **Fix:** that plugin now has a part for clang's front end, which refuses it in any expression.
- **Cost:** building Tarn needs `libclang-14-dev`.
- **Test:** `bodies/clang_gives_an_element_its_proxys_size`.
