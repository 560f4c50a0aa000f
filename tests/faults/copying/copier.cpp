// The callers of the fault test of copies: fault-copier ROLE NUMBER.
//
// A bank is two arrays under a prefix. Each transfer adds 1 to all of one, and takes 1 from all of
// the other. A caller prints a line for each round, and ends with code 1 if a promise is broken.
// `transfer` and `copy` run until SIGTERM.
#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <thread>

#include "tarn/tarn.hpp"

namespace {

using namespace std::chrono_literals;
using tarn::Index;

constexpr Index kBlock = 1024;
constexpr Index kAccounts = 48 * kBlock;

std::atomic<bool> is_stopping = false;

void require(bool holds, std::string_view promise) {
  if (holds) return;
  fmt::print(stderr, "broken: {}\n", promise);
  std::_Exit(1);
}

// Has the call take effect once. No outage of the test's outlasts so many tries.
void insist(const std::function<void()>& call) {
  for (int tries = 0;; ++tries, std::this_thread::sleep_for(100ms)) {
    try {
      return call();
    } catch (const tarn::OutcomeUnknown& unknown) {
      bool was_applied = false;
      insist([&] { was_applied = tarn::settle(unknown.id()); });
      if (was_applied) return;
    } catch (const tarn::Error& error) {
      require(tries < 20, error.what());
    }
  }
}

void put(const std::string& bank, Index transfers) {
  for (const Index sign : {1, -1}) {
    std::vector<Index> values(kAccounts);
    for (Index k = 0; k < kAccounts; ++k) values[k] = k * k + sign * transfers;
    tarn::open<Index, 1>(bank + (sign > 0 ? "a" : "b")).put(values);
  }
}

void save(const std::string& bank, Index transfers) {
  insist([&] {
    for (const char* name : {"a", "b"}) tarn::open<Index, 1>(bank + name);
    tarn::step([&] { put(bank, transfers); });
  });
}

// Nobody may be writing to it.
Index transfers_in(const std::string& bank, const std::string& suffix = "") {
  std::vector<Index> a;
  std::vector<Index> b;
  insist([&] { a = tarn::open<Index, 1>(bank + "a" + suffix).get(); });
  insist([&] { b = tarn::open<Index, 1>(bank + "b" + suffix).get(); });
  for (Index k = 0; k < kAccounts; ++k)
    require(a[k] == k * k + a[0] && b[k] == k * k - a[0], "a copy is of one instant");
  return a[0];
}

Index transfers_so_far() {
  Index transfers = 0;
  insist([&] { transfers = tarn::open<Index, 1>("bank/a")(0); });
  return transfers;
}

void create() {
  for (const char* name : {"bank/a", "bank/b"})
    tarn::create<Index>(name,
                        tarn::Domain{kAccounts}.distributed(tarn::Distribution::block, {kBlock}));
  save("bank/", 0);
}

void copy_once(const std::string& word) {
  const std::string copy = word + "/";
  const Index before = transfers_so_far();
  insist([&] { tarn::create_tag("bank/", word); });
  insist([&] { tarn::copy("bank/", copy); });
  const Index after = transfers_so_far();
  const Index tagged = transfers_in("bank/", "@" + word);
  const Index copied = transfers_in(copy);
  require(before <= tagged && tagged <= copied && copied <= after, "a copy is of its own time");

  for (const char* name : {"a", "b"}) insist([&] { tarn::remove(copy + name); });
  insist([&] { tarn::undelete(copy); });
  require(transfers_in(copy) == copied, "an undeleted array is as it was");
  save(copy, -1);
  require(transfers_in(copy) == -1, "a copy takes writes");
  require(transfers_in("bank/", "@" + word) == tagged, "a tag never changes");
  for (const char* name : {"a", "b"}) insist([&] { tarn::remove_now(copy + name); });
  fmt::print("{} {}", word, tagged);
}

// Prints every tag, once the original is gone, and then removes all arrays.
void audit() {
  for (const char* name : {"bank/a", "bank/b"}) tarn::remove_now(name);
  std::this_thread::sleep_for(3s);  // For a blob that has been let go to be deleted.
  const std::vector<tarn::Description> tags = tarn::list("bank/a@");
  require(tags.size() == tarn::list("bank/b@").size(), "a tag is whole or absent");
  for (const tarn::Description& tag : tags) {
    const std::string suffix = tag.name.substr(tag.name.find('@'));
    fmt::print("{} {}\n", suffix.substr(1), transfers_in("bank/", suffix));
  }
  for (const auto listing : {tarn::list, tarn::list_deleted})
    for (const tarn::Description& array : listing("")) tarn::remove_now(array.name);
}

}  // namespace

int main(int count, char** words) {
  if (count < 3) return 2;
  const std::string_view role = words[1];
  std::signal(SIGTERM, [](int) { is_stopping = true; });
  if (role == "create") create();
  if (role == "audit") audit();
  for (Index round = 1; (role == "transfer" || role == "copy") && !is_stopping; ++round) {
    role == "copy" ? copy_once(fmt::format("copy-{}-{}", words[2], round)) : save("bank/", round);
    std::puts("");
    std::fflush(stdout);
    std::this_thread::sleep_for(20ms);
  }
}
