#include "history/explanation.hpp"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>

#include <numeric>

namespace tarn::history {
namespace {

constexpr std::size_t kSitesShown = 8;
constexpr std::size_t kSetbacksShown = 5;

double own_time(const Run& run) {
  return std::max(run.summary.seconds - run.in_loops_s - run.in_saves_s, 0.0);
}

std::string sentence_on(const Suspect& suspect) {
  std::string text = fmt::format("Node {} ({}) {}, between {:.1f} and {:.1f} s.",
                                 number(suspect.node), printable(suspect.machine),
                                 words_for(suspect.trouble), suspect.first, suspect.last);
  if (suspect.lost_s > 0) text += fmt::format(" That cost it {:.1f} s.", suspect.lost_s);
  if (suspect.held_up_s >= 0.05)
    text += fmt::format(" It held the run up for about {:.1f} s.", suspect.held_up_s);
  return text + (suspect.was_set_aside ? " It was set aside.\n" : "\n");
}

// The use of the threads' time that has changed most.
std::string change_in(const Split& now, const Split& before) {
  Split change = now;
  change.add(before, -1);
  const auto most =
      std::ranges::max_element(change.seconds, {}, [](float s) { return std::abs(s); });
  if (!(std::abs(*most) >= 0.1 * std::max(now.total(), before.total())) || *most == 0) return "";
  return fmt::format("{} {:+.1f} thread-s",
                     words_for(static_cast<Use>(most - change.seconds.begin())), *most);
}

}  // namespace

std::string printable(std::string_view text) {
  std::string safe(text);
  for (std::size_t k = 0; k < safe.size(); ++k) {
    const auto byte = static_cast<unsigned char>(safe[k]);
    const bool is_c1 = byte == 0xc2 && static_cast<unsigned char>(safe[k + 1]) < 0xa0;
    if (is_c1 && k + 1 < safe.size()) safe[k + 1] = '?';
    if (byte < 0x20 || byte == 0x7f || is_c1) safe[k] = '?';
  }
  return safe;
}

std::string short_name(std::string_view what) {
  std::vector<std::string> loops = absl::StrSplit(printable(what), ", ");
  for (std::string& loop : loops) {
    const std::size_t at = loop.find(" at ");
    const std::size_t slash = loop.rfind('/');
    if (at != std::string::npos && slash != std::string::npos && slash > at)
      loop.erase(at + 4, slash - at - 3);
  }
  return absl::StrJoin(loops, ", ");
}

std::string local_time(double unix_seconds) {
  if (!(unix_seconds >= 0 && unix_seconds < 1e11)) return "?";
  return fmt::format("{:%F %T}", fmt::localtime(static_cast<std::time_t>(unix_seconds)));
}

std::string state_of(const KeptRun& run) {
  return run.summary.has_ended ? "ended" : run.is_running ? "running" : "cut short";
}

const char* words_for(Use use) {
  constexpr std::array<const char*, kUses> kWords{"computing",
                                                  "encoding",
                                                  "waiting for a core",
                                                  "blocked",
                                                  "stopped",
                                                  "others' turn",
                                                  "on disk",
                                                  "reading the store",
                                                  "waiting for peers",
                                                  "waiting to send",
                                                  "waiting for records",
                                                  "waiting for a sweep",
                                                  "uploading",
                                                  "starting",
                                                  "nothing to do"};
  return kWords[static_cast<std::size_t>(use)];
}

const char* words_for(Trouble trouble) {
  constexpr std::array kWords{"was paused",      "was killed",      "fell silent",
                              "lost its worker", "had slow cores",  "had a rival program",
                              "had a slow disk", "had a slow link", "had more work"};
  const auto index = static_cast<std::size_t>(trouble);
  return index < kWords.size() ? kWords[index] : "was slow";
}

std::string words_for(const Split& split) {
  std::array<std::size_t, kUses> order{};
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{}, [&](auto use) { return split.seconds[use]; });
  std::vector<std::string> parts;
  for (const std::size_t use : std::span(order).first(4)) {
    if (const float percent = 100 * split.seconds[use] / split.total(); percent >= 5)
      parts.push_back(fmt::format("{:.0f}% {}", percent, words_for(static_cast<Use>(use))));
  }
  return absl::StrJoin(parts, ", ");
}

std::string overview_of(const Explained& one, const Explained* good) {
  const Run& run = one.run;
  const Summary& summary = run.summary;
  std::string text = fmt::format("Run {} of {} began at {} on {} nodes, and {} {:.1f} s.\n",
                                 name_of_run(summary.id), printable(summary.program),
                                 local_time(summary.began_unix), summary.machines,
                                 summary.has_ended     ? "took"
                                 : one.kept.is_running ? "is still running. Its record covers"
                                                       : "was killed, or crashed, after at least",
                                 summary.seconds);
  if (!run.running.empty())
    text += fmt::format("It {} in {}, since {:.1f} s.\n", one.kept.is_running ? "is" : "was last",
                        short_name(run.running), run.running_since);
  text += fmt::format(
      "Loops took {:.1f} s, saves {:.1f} s beyond those, and the rest of the program {:.1f} s.\n",
      run.in_loops_s, run.in_saves_s, own_time(run));
  if (good != nullptr) {
    const Run& other = good->run;
    text += fmt::format(
        "Against run {} of {}, on {} nodes: {:+.1f} s in all, {:+.1f} in loops, {:+.1f} in saves, "
        "{:+.1f} in the rest.\n",
        name_of_run(other.summary.id), local_time(other.summary.began_unix), other.summary.machines,
        summary.seconds - other.summary.seconds, run.in_loops_s - other.in_loops_s,
        run.in_saves_s - other.in_saves_s, own_time(run) - own_time(other));
  }
  for (const Suspect& suspect : run.suspects) text += sentence_on(suspect);
  if (run.suspects.empty()) text += "No machine stood out.\n";
  if (summary.setbacks == 0) return text;
  text += fmt::format("Setbacks: {}. Failed tries and replays took {:.1f} s.\n", summary.setbacks,
                      run.lost_s);
  for (const Setback& setback :
       std::span(run.setbacks).first(std::min(run.setbacks.size(), kSetbacksShown))) {
    text += fmt::format("  at {:.1f} s: {}{}{}\n", setback.at, printable(setback.cause),
                        setback.reason.empty() ? "" : ": ", printable(setback.reason));
  }
  return text;
}

std::string table_of_sites(const Run& run, const Run* good) {
  std::map<std::string, std::pair<Site, Site>> both;  // By short name, as builds' folders differ.
  const auto add = [](Site& sum, const Site& site) {
    sum.runs += site.runs;
    sum.seconds += site.seconds;
    sum.tail_s += site.tail_s;
    sum.split.add(site.split);
    sum.bytes_sent += site.bytes_sent;
    sum.bytes_fetched += site.bytes_fetched;
  };
  for (const auto& [what, site] : run.sites) add(both[short_name(what)].first, site);
  if (good != nullptr)
    for (const auto& [what, site] : good->sites) add(both[short_name(what)].second, site);
  std::vector<std::pair<std::string, std::pair<Site, Site>>> rows(both.begin(), both.end());
  std::ranges::stable_sort(rows, std::greater{}, [](const auto& row) {
    return std::abs(row.second.first.seconds - row.second.second.seconds);
  });
  std::string text =
      fmt::format("{:>8} {:>7} {:>7} {:>8} {:>8}  WHAT, AND ITS THREADS' TIME\n", "SECONDS",
                  good != nullptr ? "CHANGE" : "TAIL", "RUNS", "MB SENT", "FETCHED");
  for (const auto& [what, sites] : std::span(rows).first(std::min(rows.size(), kSitesShown))) {
    const auto& [site, before] = sites;
    text += fmt::format("{:8.2f} {} {:7} {:8.0f} {:8.0f}  {}\n", site.seconds,
                        good != nullptr ? fmt::format("{:+7.2f}", site.seconds - before.seconds)
                                        : fmt::format("{:7.2f}", site.tail_s),
                        site.runs, static_cast<double>(site.bytes_sent) / 1e6,
                        static_cast<double>(site.bytes_fetched) / 1e6, what);
    const std::string uses =
        good != nullptr ? change_in(site.split, before.split) : words_for(site.split);
    if (!uses.empty()) text += fmt::format("{:46}{}\n", "", uses);
  }
  if (rows.size() > kSitesShown) text += fmt::format("and {} more\n", rows.size() - kSitesShown);
  return text;
}

}  // namespace tarn::history
