# Making CI quick

**Problem.** `.ci/run` took 3,576 s on 32 cores. Its stages ran one after another, every file parsed the same headers, and each test had two or four
cores whatever it used. The target is 25 minutes, with no check dropped.

| change | what it gains by itself |
|---|---|
| Compile in batches of twelve, and give each reducer along axes its own file | the product builds in 100 s, from 236, on an idle machine. The 236 include installing packages |
| Lint the same batches | not timed alone |
| Give each test the cores that it was measured to use, longest first | the 480 cases use 0.66 of a core on average. All 2,051 tests take 8:16, beside two builds |
| Build the sanitizers' trees and lint at idle priority, during the tests | the cores are over 90% busy, except while a test runs alone |
| `tarn c++` keeps a precompiled header | see `precompiled-header.md` |

## The address build's tail

A run took 37 minutes, and for five of them the machine waited for the address build alone. Bodies are the cause: `vector_stencils.cpp` takes 156 s at `-O2`
with that sanitizer, and `failing.cpp` and the fault tests' caller over 210 s. The time is spread over the optimiser's passes. Calling the checks instead of
inlining them (`--param=asan-instrumentation-with-call-threshold=300`) gave 123 s for the first, which we thought too little for slower tests.

So those folders are now compiled first among the tests, and lint no longer takes half of the idle time from that build. Neither change has been timed.

## What is left

The tests need about 120 core-minutes plain, 230 under the thread sanitizer and 185 under the address sanitizer, as measured on a busy machine. That alone
fills 32 cores for 17 minutes, before three builds and lint. So scheduling has little more to give. The library's scenarios are nearly half of the thread
sanitizer's time, and their files, which are not batched, are the next thing to make cheaper.

## What went wrong

- **Batches changed behaviour twice.** With `stated_fact` defined beside a body, g++ folded the body's versions into one, and stencils that go by elements failed.
  In sanitizers' builds `operator new` was inlined into programs, so their blocks went untracked. Tests caught both. Code that asks who called it is not batched.
- **A local name can silently hide an outer one** for the later files of a batch. `tools/tidy` has clang-query find any use of another file's local name.
- **Two checks see only a unit's own file.** Of 42 planted findings from 35 checks, a batch missed the unused using-declaration and alias. Those checks run again on single files.
- **Keeping builds off 12 cores throughout** left those idle for three minutes after the plain tests. And with both sanitizers' trees built at once, neither was ready.
  Now the thread sanitizer's is built first, and all get every core once the plain tests end.
- **Not tried:** pinning each test to its own cores, since tests take their count of threads from that. ctest's `--test-load` goes by a minute's average, which is too slow.

## A new Debian root

In a minimal Debian 12 root, `./run nightly` worked, and so did the package's `nightly` with the checkout moved away. `./run test` showed two faults that the usual machine had hidden.
The operator's cases start nodes under another account, which can't enter root's home, so they now install a copy when they must. And what a Python task printed stayed in C's buffer until the program
ended, unless `PYTHONUNBUFFERED` was set. It is now flushed after each graph, and the tests clear that variable. The whole suite was not run there again.
