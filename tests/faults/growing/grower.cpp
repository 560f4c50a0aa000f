// The callers of the fault test of growing arrays: fault-grower ROLE NUMBER [FOLDER].
//
// Each row of an array holds the token of the try that added it, and its time. An appender counts
// its rows in another array, in the same function. Each caller prints a line for what it is told,
// and ends with code 1 if that breaks a promise. All but `create` and `audit` run until SIGTERM.
#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <random>
#include <thread>

#include "tarn/files.hpp"
#include "tarn/tarn.hpp"

namespace {

using namespace std::chrono_literals;
using tarn::Index;

constexpr int kArrays = 3;
constexpr Index kPlaces = 6000;  // Too many for an attribute.
constexpr Index kMostAppenders = 64;

std::atomic<bool> is_stopping = false;

std::string name_of(int array) { return fmt::format("days-{}", array); }

template <class... Words>
void say(const Words&... words) {
  std::string line;
  ((line += fmt::format("{} ", words)), ...);
  std::puts(line.c_str());
  std::fflush(stdout);
}

void require(bool holds, std::string_view promise) {
  if (holds) return;
  fmt::print(stderr, "broken: {}\n", promise);
  std::_Exit(1);
}

std::vector<double> places() {
  std::mt19937_64 random(1);
  std::vector<double> values(kPlaces);
  for (double& value : values) value = static_cast<double>(random() >> 11);
  return values;
}

// An outage may fail anything, but not by losing coordinates.
void allow(const tarn::Error& error) {
  const std::string_view text = error.what();
  for (const char* loss : {"no coordinate", "can't be read", "needs new values"})
    require(text.find(loss) == text.npos, text);
}

template <class Call>
auto insist(const Call& call) {
  for (;; std::this_thread::sleep_for(100ms)) {
    try {
      return call();
    } catch (const tarn::Error& error) {
      allow(error);
    }
  }
}

// Whether a write took effect, by the manual's recipe.
bool is_saved(const std::function<void()>& write) {
  try {
    write();
    return true;
  } catch (const tarn::OutcomeUnknown& error) {
    return insist([&] { return tarn::settle(error.id()); });
  } catch (const tarn::Error& error) {
    allow(error);
    return false;
  }
}

// Runs a thread for each array. Each rests for a few times as long as it works, so that all get on.
void keep_doing(const std::function<void(int array, Index round)>& work) {
  std::vector<std::jthread> threads;
  threads.reserve(kArrays);
  for (int array = 0; array < kArrays; ++array) {
    threads.emplace_back([&, array] {
      std::mt19937 random(std::random_device{}());
      for (Index round = 1; !is_stopping; ++round) {
        const auto began = std::chrono::steady_clock::now();
        work(array, round);
        const std::chrono::nanoseconds took = std::chrono::steady_clock::now() - began;
        std::this_thread::sleep_for(std::min<std::chrono::nanoseconds>(took, 1s) * (random() % 5));
      }
    });
  }
}

void create() {
  tarn::create<Index>("counts", tarn::Domain{kArrays, kMostAppenders});
  for (int array = 0; array < kArrays; ++array) {
    const std::string name = name_of(array);
    tarn::create<Index>(name, tarn::Domain{0, kPlaces}.growing(), {{"dimensions", "time,x"}});
    tarn::set_coordinate(name, "time", {.attributes = {{"units", "days since 2026-01-01"}}});
    tarn::set_coordinate(name, "x", {.values = places(), .attributes = {{"edit", "0"}}});
    tarn::share(name, tarn::kEverybody, tarn::Right::read);
  }
}

void append(Index number) {
  const auto counts = insist([] { return tarn::open<Index, 2>("counts"); });
  keep_doing([&](int array, Index round) {
    const std::string name = name_of(array);
    const Index token = round * kMostAppenders + number;
    const Index time = insist([&] { return tarn::describe(name).extents[0]; }) * 100 + number;
    const auto fill = [&](const tarn::Array<Index, 2>& longer, Index first) {
      longer(first, 0) += token;  // So that leftovers would show.
      longer(first, 1) = time;
      counts(array, number) += 1;
    };
    say("trying", array, token);
    const bool saved = is_saved([&] {
      tarn::extend<Index, 2>(name, 1, {{"time", {.values = {static_cast<double>(time)}}}}, fill);
    });
    say(saved ? "saved" : "refused", array, token);
    if (!saved) return;
    require(insist([&] { return tarn::describe(name).extents[0]; }) > time / 100,
            "a saved day shows at once");
  });
}

void edit() {
  keep_doing([&](int array, Index round) {
    const std::string name = name_of(array);
    const std::string mark = std::to_string(round);
    const bool saved = is_saved([&] {
      tarn::set_coordinate_attributes(name, "x", {{"edit", mark}});
    });
    const tarn::Coordinate x = insist([&] { return tarn::coordinate(name, "x"); });
    require((x.attributes.at("edit") == mark) == saved, "an edit is there if it was saved");
    require(x.values == places(), "an edit keeps the values");
    if (saved) say("saved", array, round);
  });
}

// Gives the rows' tokens. Nothing may be adding to the array.
std::vector<Index> checked_tokens(const std::string& name) {
  const auto array = tarn::open<Index, 2>(name);
  const Index days = array.domain().extent(0);
  const std::vector<Index> rows = array.get({{0, 0}, {days, 2}});
  const std::vector<double> times = tarn::coordinate(name, "time").values;
  require(std::ssize(times) == days, "there is a time for each day");
  require(tarn::coordinate(name, "x").values == places(), "the places are whole");
  std::vector<Index> tokens(days);
  for (Index day = 0; day < days; ++day) {
    require(times[day] == static_cast<double>(rows[2 * day + 1]), "a day has its own time");
    tokens[day] = rows[2 * day];
  }
  return tokens;
}

void back_up(const std::filesystem::path& folder) {
  std::array<std::vector<Index>, kArrays> earlier;
  keep_doing([&](int array, Index round) {
    const std::string name = name_of(array);
    const std::filesystem::path file = folder / (name + ".zarr");
    const Index days = insist([&] { return std::ssize(tarn::coordinate(name, "time").values); });
    if (days == 0) return;
    insist([&] { tarn::export_file(name, file, {.overwrite = true}); });
    const std::string copy = fmt::format("copy-{}-{}", array, round);
    while (!is_saved([&] { tarn::import_file(file, name, copy); }))
      require(insist([&] { return tarn::list(copy).empty(); }), "a failed import makes nothing");
    const std::vector<Index> tokens = insist([&] { return checked_tokens(copy); });
    require(std::ssize(tokens) >= days, "a backup has the days that were there before it");
    require(std::ranges::mismatch(earlier[array], tokens).in1 == earlier[array].end(),
            "a day never changes");
    earlier[array] = tokens;
    insist([&] { return tarn::remove_with_coordinates(copy); });
    say("saved", array, round);
  });
}

void audit() {
  const auto counts = tarn::open<Index, 2>("counts");
  for (int array = 0; array < kArrays; ++array) {
    std::vector<Index> rows(kMostAppenders);
    for (const Index token : checked_tokens(name_of(array))) {
      say("saved", array, token);
      ++rows[token % kMostAppenders];
    }
    require(rows == counts.get({{array, 0}, {1, kMostAppenders}}),
            "a function's other writes are saved with its day");
  }
}

}  // namespace

int main(int count, char** words) {
  if (count < 3) return 2;
  const std::string_view role = words[1];
  std::signal(SIGTERM, [](int) { is_stopping = true; });
  if (role == "create") create();
  if (role == "append") append(std::stoi(words[2]));
  if (role == "edit") edit();
  if (role == "back-up" && count > 3) back_up(words[3]);
  if (role == "audit") audit();
}
