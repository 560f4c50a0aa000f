# Tarn's threads wrote the program's variables

- **Found by:** CI, when `manual/static_runtime_is_not_named` failed once.
- **Showed:** a program linked with `-static-libstdc++` ran twenty loops that only return their index. Of 16 runs, eight at a time, 10 became serial for writing `locale_mutex`, and 6 lost their workers.
- **Cause:** the executable exports its copy of the C++ library, so all of Tarn uses that copy. Its variables count as the program's. Tarn's threads wrote them while they were watched, and each launch overwrote them.
- **Fix:** `tarn c++` and the CMake package link the shared library, which leaves the option nothing to copy. `libtarn.so` needs that library anyway. A program that still has a copy stops before `main`.
- **Tried:** to name it before `libtarn.so`, whose `operator new` it then replaced.
- **Not chosen:** to ignore writes by Tarn's threads, which leaves the overwriting. To hide the copy, which gives the program and Tarn separate records of the current exception.
- **What stays:** Tarn also calls a program's own `operator new`. One that counts its calls made the loop serial in 16 runs of 16, with the right result.
- **Test:** `engine/static_runtime_is_shared_with_tarn`.
- **Cost:** the option can't bring a newer C++ library than the nodes have.
