// A user's program for the tests of a shared cluster: `tenant VERB ARRAY`.
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <map>
#include <string>
#include <tarn/tarn.hpp>
#include <vector>

namespace {

using tarn::Index;
using Numbers = tarn::Array<Index, 1>;

constexpr Index kSize = Index{1} << 17;  // 1 MiB.

void fill(const Numbers& array) {
  tarn::forall(array.domain(), [=](Index i) { array(i) = 2; });
}

void sum(const Numbers& array) {
  const Index total =
      tarn::reduce(array.domain(), tarn::sum, [=](Index i) -> Index { return array(i); });
  std::printf("%ld\n", total);
}

// Shows that a right can be lost while a handle is held.
void sum_forever(const Numbers& array) {
  while (true) {
    sum(array);
    std::fflush(stdout);
  }
}

void sum_at_signals(const Numbers& array) {
  static volatile std::sig_atomic_t signals = 0;
  std::signal(SIGUSR1, [](int) { signals = signals + 1; });
  for (int sums = 0;; ++sums) {
    while (signals < sums) ::usleep(20'000);
    sum(array);
    std::fflush(stdout);
  }
}

// A heavy load: some tens of milliseconds of processor time in each round, on one node.
void work(const Numbers& array, Index rounds) {
  for (Index round = 0; round < rounds; ++round) {
    tarn::forall(tarn::Domain{1}, [](Index) {
      for (volatile Index count = 0; count < 30'000'000;) count = count + 1;
    });
  }
  sum(array);
}

void work_briefly(const Numbers& array) { work(array, 40); }

void work_forever(const Numbers& array) {
  while (true) {
    work(array, 1);
    std::fflush(stdout);
  }
}

void hang(const Numbers& array) {
  tarn::forall(array.domain(), [=](Index i) {
    array(i) = 3;
    ::pause();
  });
}

void hoard(const Numbers& array) {
  tarn::on(array(0), [] {
    const std::vector<char> held(std::size_t{400} << 20, 1);
    [[maybe_unused]] const char* volatile used = held.data();
    ::pause();
  });
}

void poll(const Numbers& array) {
  while (true) {
    tarn::forall(tarn::Domain{64}, [=](Index i) { tarn::on(array(i), [] {}); });
    static_cast<void>(array(0).fetch_add(0));
  }
}

void rewrite(const Numbers& array) {
  for (int count = 0; count < 300; ++count) array(0) = 2;
}

void lock(const Numbers& array) {
  tarn::step(tarn::exclusive(array), [&] { std::printf("%ld\n", Index{array(0)}); });
}

void litter(const Numbers& array) {
  tarn::on(array(0), [] {
    std::FILE* file = std::fopen((std::string(std::getenv("TMPDIR")) + "/litter").c_str(), "w");
    const std::vector<char> bytes(kSize, 'x');
    while (true) {
      std::fwrite(bytes.data(), 1, bytes.size(), file);
      ::usleep(300);
    }
  });
}

// 80 TB, of which it writes one row or all.
void fill_vast(const std::string& name, bool all) {
  const auto vast = tarn::create<double>(name, tarn::Domain(100'000, 10'000, 10'000));
  tarn::forall(all ? vast.domain() : tarn::Domain(1, 1, 10'000), [=](Index t, Index y, Index x) {
    vast(t, y, x) = static_cast<double>(t + x) + 0.37 * static_cast<double>(y);
  });
}

void use_up_descriptors() {
  const rlimit few{64, 64};
  ::setrlimit(RLIMIT_NOFILE, &few);
  int last = -1;
  for (int next = 0; next >= 0; next = ::dup(0)) last = next;
  ::close(last);
}

void act(const std::string& verb, const std::string& name) {
  if (verb == "create") return fill(tarn::create<Index>(name, tarn::Domain{kSize}));
  if (verb == "vast" || verb == "sparse") return fill_vast(name, verb == "vast");
  if (verb == "crowded") use_up_descriptors();
  if (verb == "publish") return tarn::share(name, tarn::kEverybody, tarn::Right::read);
  if (verb == "remove") return static_cast<void>(tarn::remove(name));
  if (verb == "list") {
    for (const tarn::Description& array : tarn::list(name)) std::puts(array.name.c_str());
    return;
  }
  const std::map<std::string, std::function<void(const Numbers&)>> verbs{
      {"fill", fill},
      {"sum", sum},
      {"sum-forever", sum_forever},
      {"hang", hang},
      {"hoard", hoard},
      {"poll", poll},
      {"lock", lock},
      {"litter", litter},
      {"rewrite", rewrite},
      {"work", work_briefly},
      {"work-forever", work_forever},
      {"sum-at-signals", sum_at_signals}};
  const Numbers array = tarn::open<Index, 1>(name);
  verbs.at(verb)(array);
}

}  // namespace

int main(int argc, char** argv) {
  try {
    if (argc == 3) act(argv[1], argv[2]);
    return argc == 3 ? 0 : 2;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
