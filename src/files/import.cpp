#include <future>
#include <mutex>

#include "caller/library/saves.hpp"
#include "files/joining.hpp"
#include "files/labels/growing.hpp"
#include "files/labels/new_array.hpp"
#include "files/labels/stacking.hpp"
#include "files/labels/steps_note.hpp"
#include "files/labels/stored.hpp"
#include "files/layout_note.hpp"
#include "files/nodes/importing.hpp"
#include "files/sequel.hpp"
#include "files/series.hpp"
#include "files/tiles.hpp"
#include "files/transfers.hpp"
#include "files/unstacked_array.hpp"
#include "files/variables.hpp"
#include "tarn/files.hpp"

namespace tarn {
namespace {

// Each thread copies one tile at a time. The first fault stops them all.
void copy_each(std::span<const dynamic::Region> tiles, std::size_t at_once,
               const std::function<void(const dynamic::Region&)>& copy) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    try {
      for (std::size_t k = next++; k < tiles.size(); k = next++) copy(tiles[k]);
    } catch (...) {
      next = tiles.size();
      throw;
    }
  };
  std::vector<std::future<void>> threads(std::min(at_once, tiles.size()));
  for (std::future<void>& thread : threads) thread = std::async(std::launch::async, work);
  for (std::future<void>& thread : threads) thread.get();
}

Index elements_in(std::span<const dynamic::Region> tiles) {
  Index count = 0;
  for (const dynamic::Region& tile : tiles) count += dynamic::count_of(tile.extents);
  return count;
}

void copy_in(const files::Series& series, const labels::Field& field, const dynamic::Array& target,
             const Progress& progress, files::Nodes& nodes) {
  const files::UnstackedArray array(target, series.field().variable.extents);
  const files::Tiling tiling =
      files::plan_tiles(array.extents(), array.block(), series.chunk(), size_of(target.type()));
  const Index total = dynamic::count_of(array.extents());
  std::mutex mutex;
  Index done = 0;
  const auto count = [&](Index more) {
    const std::lock_guard lock(mutex);
    done += more;
    if (progress) progress(done, total);
  };
  const auto copy_here = [&](const dynamic::Region& tile) {
    array.put(tile, series.excerpt(tile, field).read());
    count(dynamic::count_of(tile.extents));
  };
  nodes.expect(0, total * static_cast<Index>(size_of(target.type())));
  std::span rest(tiling.tiles);
  while (!rest.empty() && nodes.are_in_use()) {
    const std::span batch = files::Nodes::take_batch(rest);
    const std::vector left = files::import_tiles(nodes, series, field, array, batch);
    count(elements_in(batch) - elements_in(left));
    copy_each(left, tiling.at_once, copy_here);
  }
  copy_each(rest, tiling.at_once, copy_here);
  series.check_whole();
}

Imported add_to(labels::NewArrays& arrays, const files::Series& series, const std::string& name,
                bool growing, const Progress& progress, files::Nodes& nodes) {
  labels::Field field = series.field();
  if (growing) files::prepare_to_grow(field);
  const labels::Variable main = labels::stacked(field.variable);
  if (series.holds_steps()) labels::add_steps_note(field.variable.attributes);
  const labels::Opened made =
      arrays.add(name, field, [&](const std::string& hidden, const Attributes& stored) {
        copy_in(series, field,
                growing ? dynamic::Array::create(hidden, main.type, main.extents, stored,
                                                 Distribution::block,
                                                 dynamic::growing_block(main.extents))
                        : files::create_as_noted(hidden, main, stored, series.layout()),
                progress, nodes);
      });
  return {made.description(), series.warnings()};
}

Imported make(const files::Series& series, const std::string& name, bool growing,
              const Progress& progress, files::Nodes& nodes) {
  labels::NewArrays arrays;
  Imported made = add_to(arrays, series, name, growing, progress, nodes);
  arrays.publish();
  return made;
}

// The values are put in the one step that extends the array, so by this thread alone.
Imported append(const files::Series& series, const labels::Labelled& array,
                const Progress& progress) {
  files::Warnings warnings;
  for (const std::string& text : series.warnings()) warnings.add("{}", text);
  std::optional<labels::Field> target;  // Without its labels.
  const auto lengthen = [&](labels::Field& field) {
    files::append_to(field, series.field(), warnings);
    if (!target) target = {field.variable};
    const auto scale = files::TimeScale::of(field, field.variable);
    if (files::are_time_units(scale.units) &&
        scale != files::TimeScale::of(*target, target->variable))
      labels::fail("its units or its calendar are no longer the same");
  };
  const dynamic::Shape& extents = series.field().variable.extents;
  const auto fill = [&](const dynamic::Array& longer, Index first) {
    const files::Tiling tiling =
        files::plan_tiles(extents, longer.block(), series.chunk(), size_of(longer.type()));
    Index done = 0;
    for (dynamic::Region tile : tiling.tiles) {
      const labels::Values values = series.excerpt(tile, target.value()).read();
      files::check_fits_mask(target.value().variable, values);
      tile.first.front() += first;
      longer.put(tile, values.bytes);
      done += dynamic::count_of(tile.extents);
      if (progress) progress(done, dynamic::count_of(extents));
    }
    series.check_whole();
  };
  const labels::Opened longer =
      labels::extend_as(array, extents.front(), lengthen, fill, series.holds_steps());
  return {longer.description(), warnings.texts()};
}

// To a program that appends, another that makes the array first is a rival like any other.
Imported make_to_grow(const files::Series& series, const std::string& name,
                      const Progress& progress, files::Nodes& nodes) {
  try {
    return make(series, name, /*growing=*/true, progress, nodes);
  } catch (const OutcomeUnknown&) {
    throw;
  } catch (const Error&) {
    if (labels::find(name)) throw Conflict("another program made it meanwhile");
    throw;
  }
}

template <class Work>
auto all_or_nothing(const std::string& name, const Work& work) {
  const auto message = [&](const Error& error) {
    return fmt::format("cannot import \"{}\": {}. Nothing was imported", name, error.what());
  };
  library::finish_saves();
  try {
    return work();
  } catch (const OutcomeUnknown&) {
    throw;
  } catch (const Conflict& error) {
    throw Conflict(message(error));
  } catch (const Error& error) {
    throw Error(message(error));
  }
}

}  // namespace

Imported files::Import::one(const std::string& variable) {
  return all_or_nothing(name, [&] {
    return make({paths, variable, readings, nodes}, name, /*growing=*/false, progress, nodes);
  });
}

Imported files::Import::appended(const std::string& variable) {
  return all_or_nothing(name, [&] {
    const Series series(paths, variable, readings, nodes, /*is_to_grow=*/true);
    const std::optional<library::Record> record = library::find_record(name);
    return record ? tarn::append(series, labels::labelled(*record), progress)
                  : make_to_grow(series, name, progress, nodes);
  });
}

std::vector<Imported> files::Import::all() {
  return all_or_nothing(name, [&] {
    Stamps stamps;
    for (const Path& path : paths) stamps.note(path);
    labels::NewArrays arrays;
    std::vector<Imported> all;
    const auto add = [&](const std::string& variable, const Series& series, std::size_t expected) {
      const auto count = static_cast<Index>(std::max(expected, all.size() + 1));
      const auto of_all = [&](Index done, Index total) {
        if (progress) progress(std::ssize(all) * total + done, count * total);
      };
      stamps.merge(series.stamps());
      all.push_back(add_to(arrays, series, name + variable, false, of_all, nodes));
    };
    const Warnings left_out = for_each_variable(paths, readings, nodes, add);
    stamps.check();
    arrays.publish();
    std::ranges::copy(left_out.texts(), std::back_inserter(all.back().warnings));
    return all;
  });
}

Imported import_files(const std::vector<std::filesystem::path>& files, const std::string& variable,
                      const std::string& name, const Progress& progress, const Readings& readings) {
  return files::Import{files, name, progress, readings}.one(variable);
}

std::vector<Imported> import_variables(const std::vector<std::filesystem::path>& files,
                                       const std::string& prefix, const Progress& progress,
                                       const Readings& readings) {
  return files::Import{files, prefix, progress, readings}.all();
}

Imported append_files(const std::vector<std::filesystem::path>& files, const std::string& variable,
                      const std::string& name, const Progress& progress, const Readings& readings) {
  return files::Import{files, name, progress, readings}.appended(variable);
}

}  // namespace tarn
