#include "files/nodes/importing.hpp"

#include "caller/library/transient_arrays.hpp"

namespace tarn::files {
namespace {

constexpr std::size_t kMostBytesDescribed = std::size_t{128} << 20;
constexpr std::size_t kOpenersInShare = 16;
constexpr std::size_t kMostFilesForOpener = 64;

}  // namespace

void open_each(Nodes& nodes, std::span<const Path> paths, const std::string& variable,
               const Readings& readings, std::size_t bytes_each, Warnings& warnings,
               const std::function<void(Source, Described)>& take) {
  const auto open_here = [&](std::span<const Path> some) {
    for (const Path& path : some)
      std::apply(take, Source::open(path, variable, readings, warnings));
  };
  nodes.expect(paths.size(), 0);
  while (!paths.empty() && nodes.are_in_use()) {
    const std::size_t openers = kOpenersInShare * library::share_count();
    const std::size_t count = std::min(
        {paths.size(), kMostBytesDescribed / bytes_each + 1, kMostFilesForOpener * openers});
    const std::size_t each = (count + openers - 1) / openers;
    const auto paths_of = [&](std::size_t task) {
      return paths.subspan(task * each, std::min(each, count - task * each));
    };
    auto answers = nodes.run<OpenFiles>((count + each - 1) / each, [&](std::size_t k) {
      OpenFiles task{{}, variable, readings};
      for (const Path& path : paths_of(k)) task.files.emplace_back(path, stamp_of(path));
      return task;
    });
    for (std::size_t k = 0; std::optional<OpenFiles::Answer> & answer : answers) {
      if (!answer) open_here(paths_of(k));
      for (OpenFiles::Opened& one : std::move(answer).value_or(OpenFiles::Answer())) {
        // A node may have found other sources for a virtual dataset than this machine would.
        if (const Path path = one.source.path();
            one.source.stamps().size() > 1 && !std::filesystem::is_directory(path)) {
          open_here({&path, 1});
          continue;
        }
        for (const std::string& text : one.warnings) warnings.add("{}", text);
        take(std::move(one.source), std::move(one.described));
      }
      ++k;
    }
    paths = paths.subspan(count);
  }
  open_here(paths);
}

std::vector<Region> import_tiles(Nodes& nodes, const Series& series, const Field& target,
                                 const UnstackedArray& array, std::span<const Region> tiles) {
  const auto task_for = [&](std::size_t k) {
    return ImportTile{series.excerpt(tiles[k], target), array.boxes_of(tiles[k])};
  };
  std::vector<Region> left;
  auto tile = tiles.begin();
  for (const auto& answer : nodes.run<ImportTile>(tiles.size(), task_for, {array.stacked()})) {
    answer ? series.weigh(*tile, *answer) : left.push_back(*tile);
    ++tile;
  }
  return left;
}

}  // namespace tarn::files
