# clang worked out functions whose arguments inlining had shown

- **Found by:** reading `unfolded_math.hpp`.
- **Showed:** with clang, `tanh` of a float and `pow(0.5, y)` had other bits where the compiler knew an argument.
- **Cause:** only g++ was kept from it.
- **Fix:** clang's plugin marks those calls as ordinary ones. `sincos` and `lgamma_r` are no longer built in. With g++'s plugin those two had not differed.
- **Tests:** `engine/known_argument_changes_a_function`.
- **Cost:** with clang, such a function of a constant is called each time.
