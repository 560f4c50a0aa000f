#include <future>
#include <mutex>

#include "files/labels/new_array.hpp"
#include "files/labels/stacking.hpp"
#include "files/layout_note.hpp"
#include "files/series.hpp"
#include "files/tiles.hpp"
#include "files/unstacked_array.hpp"
#include "tarn/files.hpp"

namespace tarn {
namespace {

using labels::fail;

// Each thread reads, decodes and saves one tile at a time. The first fault stops them all.
void copy_in(const files::Series& series, const dynamic::Array& target, const Progress& progress) {
  const files::UnstackedArray array(target, series.field().variable.extents);
  const files::Tiling tiling =
      files::plan_tiles(array.extents(), array.block(), series.chunk(), size_of(target.type()));
  const Index total = dynamic::count_of(array.extents());
  std::atomic<std::size_t> next = 0;
  std::mutex mutex;
  Index done = 0;
  const auto work = [&] {
    try {
      for (std::size_t k = next++; k < tiling.tiles.size(); k = next++) {
        const dynamic::Region& tile = tiling.tiles[k];
        array.put(tile, series.read(tile));
        const std::lock_guard lock(mutex);
        done += dynamic::count_of(tile.extents);
        if (progress) progress(done, total);
      }
    } catch (...) {
      next = tiling.tiles.size();
      throw;
    }
  };
  std::vector<std::future<void>> threads(std::min(tiling.at_once, tiling.tiles.size()));
  for (std::future<void>& thread : threads) thread = std::async(std::launch::async, work);
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace

Imported import_files(const std::vector<std::filesystem::path>& files, const std::string& variable,
                      const std::string& name, const Progress& progress, const Readings& readings) {
  try {
    const files::Series series(files, variable, readings);
    const labels::Variable main = labels::stacked(series.field().variable);
    const Attributes attributes = labels::make_array(
        name, series.field(), [&](const std::string& hidden, const Attributes& stored) {
          copy_in(series, files::create_as_noted(hidden, main, stored, series.layout()), progress);
        });
    return {{name, main.type, main.extents, attributes}, series.warnings()};
  } catch (const OutcomeUnknown&) {
    throw;
  } catch (const Error& error) {
    fail("cannot import \"{}\": {}. Nothing was imported", name, error.what());
  }
}

}  // namespace tarn
