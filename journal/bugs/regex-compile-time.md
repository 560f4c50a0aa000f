# A body that used `std::regex` did not finish compiling

**Showed** as a compilation that had not ended after ten minutes.

**Found by** the review of 0.2.0.

**Cause.** Each version of a body has all that it calls inlined, and the regular expression compiler's templates call each other from many
places.

**Fix.** A header of the same name stands before the standard one, and keeps its functions out of line.

**Tests.** `bodies/regex_compiles`.

**Cost.** Regular expressions are slower throughout a file that is compiled with Tarn's options. Another library of that shape would need
`[[gnu::noinline]]` on the function that calls it.

**Tried.** No option bounds `flatten`, and a member of a template can't be given an attribute after its declaration.

**Still open** for other libraries, such as Boost.Math's quantiles (`bodies/deep_call_tree_compiles`), as a tester (model) of the clients found. Without
`flatten`, helpers that use arrays would stay out of line, and their loops would not be vectorised. That was not tried.
