# A global string that `main` had read with `getline` failed the loop that used it

**Showed** in `bodies/strings_read_by_main`: with `getline`, `>>` or a stream's `str()` of over 15 characters, with any global
`std::filesystem::path`, and with a body's `getline` into a global. **Found by** a tester (model) of the clients.

**Cause.** A block was tracked only if `operator new` returned to the program's code. These are allocated by the C++ library's, or by
the copies of `std::string`'s functions that `libtarn.so` exports.

**Fix.** If the caller is such code, the stack is walked to the first frame outside it. The block is tracked if that frame is the
program's or a system library's, and a function of strings or paths lies between. So Tarn's own strings and a file's buffer stay
out. In `main` these blocks travel last, and get over 64 KiB only once a body has missed a block that the room for large tables did not bring.

**Tests.** The case, `bodies/static_path`, `text_crowds_out_fortran`, `unused_text_stays_home` and `long_text_travels`.

**Cost.** A `getline` into a new string takes 1.6 µs, where it took 0.09. A program takes about 1 ms longer to start.

**Tried.** Text first shared the room of Fortran's results. A tester (model) showed that it then crowded those out, and made loops 10 to 30 times slower though no body used it.
On paper, to go by the return address alone. That is quick, but Tarn's own strings come from the same code, and would
travel in the pages of `main`'s.
