# A body that used `std::regex` did not finish compiling

**Showed** as a compilation that had not ended after ten minutes.

**Found by** the review of 0.2.0.

**Cause.** Each version of a body has all that it calls inlined, and the regular expression compiler's templates call each other from many
places.

**Fix.** A header of the same name stands before the standard one, and keeps its functions out of line.

**Tests.** `bodies/regex_compiles`.

**Cost.** Regular expressions are slower throughout a file that is compiled with Tarn's options.

**Tried.** No option bounds `flatten`, and a member of a template can't be given an attribute after its declaration.

**Other libraries,** such as Boost.Math's quantiles (`bodies/deep_call_tree_compiles`). `tarn c++` has g++ report each call as it inlines it, by
`-fopt-info-inline`. Once 3,000 have gone into one of Tarn's functions, it compiles again without `flatten`, and inlines up to a size. A time
limit would have been simpler, but a busy machine would then build another executable. CMake's target has no such second try.

We first read `-fdump-ipa-clones`, which names each call's outermost function. But g++ writes nothing to it once it has loaded a precompiled header.

| without `flatten`, one run each | loops vectorised in the nightly's `cycle.cpp`, of 39 | compiling a quantile of Boost's gamma distribution |
|---|---|---|
| g++'s own limits | 23 | 4.0 s |
| early inlining of up to 1,000 instructions a call | 33 | 4.0 s |
| of any call, until its function has 5,000, as chosen | 39 | 7.5 s |
