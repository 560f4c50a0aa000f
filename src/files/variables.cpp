#include "files/variables.hpp"

#include "files/time_axis.hpp"

namespace tarn::files {
namespace {

struct Candidate {
  std::vector<Path> files;  // Those that have it.
  std::string obstacle;     // Why it can't be an array.
  bool is_axis = false;
  bool is_label = false;  // Another variable names it.
};

std::map<std::string, Candidate> candidates_in(const std::vector<Path>& paths,
                                               const Readings& readings, Warnings& left_out) {
  std::map<std::string, Candidate> all;
  for (const Path& path : paths) {
    with_reader(path, readings, nullptr, [&](const Reader& reader) {
      for (const auto& [name, obstacle] : reader.passed_over())
        left_out.add("\"{}\" was not imported, as it {}", name, obstacle);
      for (const std::string& name : reader.names()) {
        const std::optional<Stored> stored = reader.find(name);
        if (!stored) continue;
        Candidate& one = all[name];
        one.files.push_back(path);
        one.is_axis = stored->dimensions == std::vector{Path(name).filename().string()};
        if (stored->extents.empty()) one.obstacle = "is a single value";
        if (!stored->holds.empty()) one.obstacle = "holds " + stored->holds;
      }
    });
  }
  return all;
}

// Opens it in one file, to see what it names and whether it can be joined.
void look_into(const std::string& name, std::map<std::string, Candidate>& all,
               const Readings& readings) {
  Candidate& one = all.at(name);
  Warnings told_later;
  auto [source, described] = Source::open(one.files.front(), name, readings, told_later);
  for (const auto& [label, path] : described.paths)
    if (all.contains(path)) all.at(path).is_label = true;
  if (one.files.size() == 1) return;
  source.find_times(described.field);
  if (!time_axis_of(described.field))
    one.obstacle = "has no times to be joined along. Import it from one file";
}

}  // namespace

Warnings for_each_variable(
    const std::vector<Path>& paths, const Readings& readings, Nodes& nodes,
    const std::function<void(const std::string&, const Series&, std::size_t)>& take) {
  if (paths.empty()) fail("no file was given");
  Warnings warnings;
  std::vector<Path> sorted = paths;
  std::ranges::sort(sorted);
  std::map<std::string, Candidate> all = candidates_in(sorted, readings, warnings);
  std::vector<std::string> order;
  for (const auto& [name, one] : all) {
    order.push_back(name);
    if (one.obstacle.empty() && !one.is_axis && !one.is_label) look_into(name, all, readings);
  }
  // Whatever may turn out to be kept with another comes after it.
  const auto turn_of = [&](const std::string& name) {
    const Candidate& one = all.at(name);
    return !one.obstacle.empty() ? 3 : one.is_axis ? 2 : one.is_label ? 1 : 0;
  };
  std::ranges::stable_sort(order, {}, turn_of);
  const auto expected = static_cast<std::size_t>(std::ranges::count(order, 0, turn_of));

  std::map<std::string, std::set<Path>>
      kept;  // The files whose variable of that path is in an array.
  for (const std::string& name : order) {
    const Candidate& one = all.at(name);
    if (kept.contains(name) && kept.at(name).size() == one.files.size()) continue;
    std::optional<Series> series;
    try {
      if (turn_of(name) > 0 && one.obstacle.empty()) look_into(name, all, readings);
      if (one.obstacle.empty()) series.emplace(one.files, name, readings, nodes);
    } catch (const OutcomeUnknown&) {
      throw;
    } catch (const Error& error) {
      // If data that all the files have can't be joined, it is the files that are wrong.
      if (turn_of(name) == 0 && one.files.size() == paths.size()) throw;
      warnings.add("\"{}\" was not imported: {}", name, error.what());
      continue;
    }
    if (!series) {
      warnings.add("\"{}\" was not imported, as it {}", name, one.obstacle);
      continue;
    }
    if (one.files.size() < paths.size())
      warnings.add("\"{}\" is in only {} of the {} files", name, one.files.size(), paths.size());
    take(name, *series, expected);
    kept[name].insert(one.files.begin(), one.files.end());
    for (const auto& [file, path] : series->kept()) kept[path].insert(file);
  }
  if (kept.empty())
    fail("{} has no variable that can be imported{}{}", sorted.front().string(),
         warnings.texts().empty() ? "" : ": ", fmt::join(warnings.texts(), "; "));
  return warnings;
}

}  // namespace tarn::files
