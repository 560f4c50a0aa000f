"""A step_async may use its temporary, though earlier steps are being saved as it makes it."""


from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
void test(const std::string&) {
  const auto line = Domain<1>(40'000).distributed(tarn::Distribution::block, {2500});
  const auto total = fresh<long>("total", line);
  int refused = 0;
  for (int round = 0; round < 150; ++round) {
    for (int k = 0; k < 2; ++k)
      tarn::step_async([&] { tarn::forall(line, [=](Index i) { total(i) = total(i) + 1; }); });
    try {
      tarn::step_async([&] {
        const auto scratch = tarn::temporary<long>(line);
        usleep(round % 5 * 3000);
        tarn::forall(line, [=](Index i) { scratch(i) = total(i) + 1; });
        tarn::forall(line, [=](Index i) { total(i) = scratch(i); });
      }).wait();
    } catch (const tarn::Error& error) {
      if (refused++ == 0) show(error);
    }
  }
  std::printf("%d refused, total %ld\n", refused, long(total(0)));
}
"""
)
done = Cluster().run(built)
verdict(done.stdout == "0 refused, total 450\n", account(done))
