# Bodies went on into a library in a try that was to be thrown away

**Showed** as a worker that hung under ThreadSanitizer in `SystemLibraries.CannotShareOpenFilesWithMain`, while it reported a race inside
NetCDF. A body that waits for a library to show `main`'s state also hung, in any build. **Found by** CI.

**Cause.** The first fault in a closed library opened it to all threads, and the launch was given up only when a fiber next stopped. Until then
all threads ran in it, though it lacked `main`'s state and might not be safe for several.

**Fix.** The library stays closed, and the body that faults is stopped there, as is one that writes a static. So is a thread that a body has
started. Any other thread still opens it. The sanitizer then found a thread that came late to a launch reading the count of open
files while the next launch set it, so that is atomic.

**Tests.** `bodies/library_before_its_state`, and that test.

**Cost.** A try finds only the first library that it needs, so a body that uses several has its workers replaced once for each, once in a program.

**Tried.** The test ran on one thread under ThreadSanitizer for a while, which only hid the race. To let just one thread go on can't
work, as a page that is open to one is open to all.
