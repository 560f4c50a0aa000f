// The nightly run. Each cycle is two deferred steps, whose saves overlap the work that follows
// them.
#include <charconv>
#include <chrono>
#include <cstdio>
#include <ctime>
#include <deque>
#include <optional>
#include <random>
#include <string_view>

#include "cycle.hpp"

namespace nightly {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kUsage =
    "usage: nightly --lat N --lon N [--cycles N] [--sweeps N] [--seed N] [--name PREFIX] "
    "[--resume | --daily HH:MM]\n"
    "  --lat is a multiple of 256, and --lon of 320.\n"
    "  The arrays are PREFIX/field and so on; PREFIX is \"nightly\" by default.\n"
    "  --resume carries on from the last saved step of a run with the same options.\n"
    "  --daily resumes the run that began since the clock last showed HH:MM, or else starts one.\n";
constexpr tarn::Index kLineBytes = 256;

struct Options {
  Size size{.lat = 0, .lon = 0};
  std::string name = "nightly";
  bool resume = false;
  std::string night;  // Under --daily, the date on which this night began.
};

template <class Number>
bool parse(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end();
}

// The local date on which the clock last showed `time`, which is HH:MM.
bool find_night(std::string_view time, std::string& night) {
  unsigned hour = 0;
  unsigned minute = 0;
  if (time.size() != 5 || time[2] != ':' || !parse(time.substr(0, 2), hour) ||
      !parse(time.substr(3), minute) || hour > 23 || minute > 59)
    return false;
  const std::time_t now = std::time(nullptr);
  std::tm date{};
  localtime_r(&now, &date);
  if (date.tm_hour * 60 + date.tm_min < static_cast<int>(hour * 60 + minute)) --date.tm_mday;
  timegm(&date);  // It turns day 0 into the end of the month before.
  night.resize(16);
  night.resize(std::strftime(night.data(), night.size(), "%F", &date));
  return true;
}

// Whether the arrays are those of tonight's run. A later night's are not to be replaced.
bool has_begun_tonight(const Options& options) {
  const std::string lines = options.name + "/lines";
  for (const tarn::Description& array : tarn::list(lines)) {
    if (array.name != lines) continue;
    const std::string night = tarn::describe(lines).attributes["night"];
    if (night > options.night)
      throw tarn::Error("the run of " + night +
                        " has begun, and by this machine's clock it is still the night of " +
                        options.night);
    return night == options.night;
  }
  return false;
}

// Its job is forgotten only once it can no longer be resumed.
void end_last_run(const std::string& lines) {
  std::string job;
  for (tarn::Description& array : tarn::list(lines))
    if (array.name == lines) job = array.attributes["job"];
  tarn::remove(lines);
  if (!job.empty()) tarn::forget_job(job);
}

std::optional<Options> parse(const std::vector<std::string_view>& words) {
  Options options;
  Size& size = options.size;
  for (auto word = words.begin(); word != words.end(); ++word) {
    const std::string_view flag = *word;
    if (flag == "--resume") {
      options.resume = true;
    } else if (++word == words.end()) {
      return std::nullopt;
    } else if (flag == "--name") {
      options.name = *word;
    } else if (!((flag == "--lat" && parse(*word, size.lat)) ||
                 (flag == "--lon" && parse(*word, size.lon)) ||
                 (flag == "--cycles" && parse(*word, size.cycles)) ||
                 (flag == "--sweeps" && parse(*word, size.sweeps)) ||
                 (flag == "--daily" && find_night(*word, options.night)) ||
                 (flag == "--seed" && parse(*word, size.seed)))) {
      return std::nullopt;
    }
  }
  const bool valid = size.lat > 0 && size.lon > 0 && size.lat % 256 == 0 && size.lon % 320 == 0 &&
                     size.cycles >= 0 && size.sweeps >= 0 &&
                     (!options.resume || options.night.empty());
  return valid ? std::optional(options) : std::nullopt;
}

class Run {
 public:
  explicit Run(Options options) : options_(std::move(options)), size_(options_.size) {
    const std::string settings = std::to_string(size_.lat) + " x " + std::to_string(size_.lon) +
                                 ", " + std::to_string(size_.cycles) + " cycles of " +
                                 std::to_string(size_.sweeps) + " sweeps, seed " +
                                 std::to_string(size_.seed);
    const std::string run =
        std::to_string(std::random_device{}()) + "-" + std::to_string(std::random_device{}());
    tarn::Attributes attributes{
        {"settings", settings}, {"run", run}, {"job", options_.name + "-" + run}};
    if (!options_.night.empty()) {
      attributes["night"] = options_.night;
      options_.resume = has_begun_tonight(options_);
    }
    if (options_.resume) attributes = tarn::describe(options_.name + "/lines").attributes;
    if (attributes["settings"] != settings)
      throw tarn::Error("the run to resume had other options: " + attributes["settings"]);
    // A run that release 0.5.0 began has no job.
    steps_ = attributes.contains("job") ? attributes["job"] + "/"
                                        : options_.name + " " + attributes["run"] + " ";

    // The lines go first and come last, so that a half-made set of arrays is never resumed.
    if (!options_.resume) end_last_run(options_.name + "/lines");
    arrays_ = {array<double>("field", tarn::Domain{kLevels, size_.lat, size_.lon}),
               array<double>("innov", tarn::Domain{size_.lookups()}),
               array<i64>("hits", tarn::Domain{size_.lat, size_.lon}),
               array<double>("columns", tarn::Domain{size_.calls()}),
               array<double>("patches", tarn::Domain{size_.calls()})};
    lines_ = array<char>("lines", tarn::Domain{size_.cycles, kLineBytes}, attributes);
  }

  void run() {
    for (int cycle = 0; cycle < size_.cycles; ++cycle) {
      const std::string name = steps_ + "cycle " + std::to_string(cycle);
      timed("sweeps", [&] {
        tarn::step_async(tarn::named(name + " sweeps") | tarn::deferred, [&] {
          if (cycle == 0) fill(size_, arrays_);
          sweep(size_, arrays_);
          ++steps_run_;
        });
      });
      std::string line;
      tarn::Saving saving;
      timed("calls", [&] {
        saving = tarn::step_async(tarn::named(name + " calls") | tarn::deferred, [&] {
          // These three and the first reduction only read the field, so they run together.
          look_up(size_, arrays_, cycle);
          call_columns(size_, arrays_, cycle);
          call_patches(size_, arrays_, cycle);
          line = summarise(size_, arrays_, cycle);
          lines_.put({{cycle, 0}, {1, std::ssize(line)}}, line);
          ++steps_run_;
        });
      });
      if (line.empty())
        line = lines_.get({{cycle, 0}, {1, kLineBytes}}).data();  // An earlier run saved it.
      unprinted_.emplace_back(saving, line);
      print_all_but(1);
    }
    print_all_but(0);
    std::fprintf(stderr, "steps=%d\n", steps_run_);
    for (const auto& [phase, seconds] : phases_)
      std::fprintf(stderr, "%s=%.3f\n", phase.c_str(), seconds);
  }

 private:
  template <class T, int Rank>
  tarn::Array<T, Rank> array(const char* part, const tarn::Domain<Rank>& domain,
                             const tarn::Attributes& attributes = {}) const {
    const std::string name = options_.name + "/" + part;
    if (options_.resume) return tarn::open<T, Rank>(name);
    tarn::remove(name);
    return tarn::create<T>(name, domain, attributes);
  }

  // A line is printed only once its cycle is saved.
  void print_all_but(std::size_t newest) {
    for (; unprinted_.size() > newest; unprinted_.pop_front()) {
      timed("wait", [&] { unprinted_.front().first.wait(); });
      std::puts(unprinted_.front().second.c_str());
      std::fflush(stdout);
    }
  }

  template <class Phase>
  void timed(const std::string& name, Phase phase) {
    const Clock::time_point start = Clock::now();
    phase();
    auto found = std::ranges::find(phases_, name, &decltype(phases_)::value_type::first);
    if (found == phases_.end()) found = phases_.emplace(found, name, 0);
    found->second += std::chrono::duration<double>(Clock::now() - start).count();
  }

  Options options_;
  const Size size_;
  std::string steps_;  // Begins the steps' names, which differ from other runs'.
  int steps_run_ = 0;  // The others had been saved.
  Arrays arrays_;
  tarn::Array<char, 2> lines_;
  std::deque<std::pair<tarn::Saving, std::string>> unprinted_;
  std::vector<std::pair<std::string, double>> phases_;
};

}  // namespace
}  // namespace nightly

int main(int count, char** arguments) {
  const auto start = nightly::Clock::now();
  const std::vector<std::string_view> words(arguments + 1, arguments + count);
  if (words.size() == 1 && (words[0] == "--help" || words[0] == "--version"))
    return std::fputs(words[0] == "--help" ? nightly::kUsage : "nightly " TARN_VERSION "\n",
                      stdout) < 0;
  const auto options = nightly::parse(words);
  if (!options) {
    std::fputs(nightly::kUsage, stderr);
    return 2;
  }
  try {
    nightly::Run(*options).run();
  } catch (const tarn::Error& error) {
    std::fprintf(stderr, "nightly: %s\n", error.what());
    return 1;
  }
  std::fprintf(stderr, "seconds=%.3f\n",
               std::chrono::duration<double>(nightly::Clock::now() - start).count());
}
