# With -flto, a stencil gave other bits than the plain loop

**Showed** as 1596 of 4096 values that differed in their last bits, where a stencil called Fortran's `exp`, and as a reduction whose result
depended on the layout. **Found by** a tester (model) of the clients.

**Cause.** gfortran declares `exp` and its kin to have vector forms, even without `-ffast-math`. The linker inlined the Fortran into each version of the body,
which then called the vector form of its own width. C++ helpers, also with contraction or `-ffast-math`, were right in the same test.

**Fix.** `tarn c++` leaves out `-flto`, and CMake's target adds `-fno-lto`. `-fwhole-program` goes too, as several files don't link with it alone.
clang keeps the flag: it needs it to link its own objects, and can't inline gfortran's.

| option | why it lost |
|---|---|
| change only the flags of Fortran files | it misses an object from `gfortran -flto -c` |
| `-fno-lto` in `tarn c++` | it also reaches the linker, which then can't read such an object |
| refuse `-flto` | most such programs are right |

**Tests.** `bodies/link_time_inlining`, and `test_cmake_inlines_nothing_at_link_time` in `examples.test_fortran`.

**Cost.** A helper in another file is no longer inlined with `-flto`. We did not measure that.
