#include <deque>
#include <future>
#include <set>

#include "caller/library/runtime.hpp"
#include "caller/library/saves.hpp"
#include "files/backup_note.hpp"
#include "files/contents.hpp"
#include "files/drafts.hpp"
#include "files/labels/references.hpp"
#include "files/labels/steps_note.hpp"
#include "files/labels/stored.hpp"
#include "files/layout_note.hpp"
#include "files/nodes/exporting.hpp"
#include "files/tiles.hpp"
#include "files/transfers.hpp"
#include "files/unstacked_array.hpp"
#include "store/client/cluster.hpp"
#include "tarn/files.hpp"

namespace tarn {
namespace {

namespace fs = std::filesystem;
using files::Draft;
using labels::fail;

bool are_same(const library::Record& a, const library::Record& b) {
  return a.id == b.id && a.layout == b.layout && a.attributes == b.attributes;
}

std::vector<library::Record> look_up(const std::vector<std::string>& names) {
  std::vector<library::Record> records;
  std::ranges::transform(names, std::back_inserter(records), library::record_of);
  return records;
}

std::vector<library::Record> look_up(const files::Listing& list) {
  for (std::vector<std::string> names = list();;) {
    try {
      return look_up(names);
    } catch (const Error&) {
      const std::vector<std::string> tried = std::exchange(names, list());
      if (names == tried) throw;
    }
  }
}

// Sets `instant` to one at which the arrays had the lengths, attributes and coordinates that this
// gives: their records were the same before it and after it.
std::vector<labels::Labelled> catch_still(const files::Listing& list_once,
                                          std::optional<library::Instant>& instant) {
  // Nothing holds back a program that keeps adding arrays under a prefix.
  constexpr std::size_t kMostListings = 16;
  std::set<std::vector<std::string>> seen;
  const files::Listing list = [&] {
    if (seen.size() > kMostListings) throw Conflict("the arrays under a prefix keep changing");
    return *seen.insert(list_once()).first;
  };
  return labels::look_up_together([&] {
    const std::vector<library::Record> records = look_up(list);
    const auto is_steady = [&] { return std::ranges::equal(records, look_up(list), are_same); };
    try {
      instant.emplace(records);
    } catch (const Error&) {
      if (is_steady()) throw;
      return labels::Look{records, false};
    }
    return labels::Look{records, is_steady()};
  });
}

bool can_share_a_file(const labels::Field& a, const labels::Field& b) {
  try {
    files::contents_of({a, b});
    return true;
  } catch (const Error&) {
    return false;
  }
}

// The arrays beside these that their formulas name, such as the surface pressure, and that fit
// them.
std::set<std::string> missing_terms(const std::vector<library::Record>& records,
                                    const std::vector<labels::Field>& fields) {
  std::set<std::string> present;
  for (const library::Record& record : records) present.insert(record.name);
  std::set<std::string> found;
  for (std::size_t k = 0; k < fields.size(); ++k) {
    const std::string& name = records[k].name;
    const std::string tag = records[k].standing.is_tag ? name.substr(name.rfind('@')) : "";
    for (const auto& [key, label] : fields[k].labels) {
      for (const auto& term : labels::references_in(label.variable.attributes, "formula_terms")) {
        const std::string beside =
            fmt::format("{}{}{}", name.substr(0, name.rfind('/') + 1), term, tag);
        if (fields[k].labels.contains(term) || present.contains(beside)) continue;
        const std::optional<library::Record> record = library::find_record(beside);
        if (record && can_share_a_file(fields[k], labels::load(labels::labelled(*record),
                                                               labels::Axes::kOfVariable)))
          found.insert(*present.insert(beside).first);
      }
    }
  }
  return found;
}

// This thread reads tiles, and others write them.
void copy_out(library::Instant& instant, const std::vector<dynamic::Array>& arrays,
              const files::Contents& contents, files::Writer& writer, Index total,
              const Progress& progress) {
  std::deque<std::future<void>> writes;
  Index done = 0;
  const auto copy = [&](const dynamic::Array& source, const files::Contents::Main& variable) {
    const files::UnstackedArray array(source, variable.extents);
    const files::Tiling tiling =
        files::plan_export(variable.extents, array.block(), variable.chunk, size_of(variable.type));
    for (const dynamic::Region& tile : tiling.tiles) {
      for (; writes.size() >= tiling.at_once; writes.pop_front()) writes.front().get();
      writes.push_back(std::async(std::launch::async, [&, tile, values = array.get(instant, tile)] {
        writer.write(variable, tile, values);
      }));
      done += dynamic::count_of(tile.extents);
      if (progress) progress(done, total);
    }
  };
  for (std::size_t k = 0; k < arrays.size(); ++k) copy(arrays[k], contents.variables[k]);
  for (std::future<void>& write : writes) write.get();
}

// Whole blocks, joined until a chunk is worth a file of its own.
dynamic::Shape usual_chunk(const files::UnstackedArray& array) {
  constexpr Index kChunkElements = Index{1} << 20;
  dynamic::Shape chunk = array.block();
  for (auto axis = std::ssize(chunk) - 1; axis >= 0; --axis) {
    const Index factor = std::max<Index>(kChunkElements / dynamic::count_of(chunk), 1);
    chunk[axis] = std::clamp<Index>(array.extents()[axis], 1, chunk[axis] * factor);
  }
  return chunk;
}

// None if the variable has none of the dimensions that were given.
std::optional<dynamic::Shape> chosen_chunk(const labels::Variable& variable,
                                           const std::map<std::string, Index>& lengths) {
  constexpr Index kMostChunkBytes = Index{256} << 20;
  dynamic::Shape chunk = variable.extents;
  bool is_chosen = false;
  for (std::size_t axis = 0; axis < chunk.size(); ++axis) {
    const auto given = lengths.find(variable.dimensions[axis]);
    is_chosen |= given != lengths.end();
    if (given != lengths.end()) chunk[axis] = std::min(chunk[axis], given->second);
    chunk[axis] = std::max<Index>(chunk[axis], 1);
  }
  if (!is_chosen) return std::nullopt;
  if (dynamic::count_of(chunk) * static_cast<Index>(size_of(variable.type)) > kMostChunkBytes) {
    fail(R"(a chunk of "{}" would be {} ({}), which is over {} MiB. Give shorter lengths)",
         variable.name, fmt::join(chunk, "x"), fmt::join(variable.dimensions, ", "),
         kMostChunkBytes >> 20);
  }
  return chunk;
}

files::Contents contents_for(const std::vector<dynamic::Array>& arrays,
                             std::vector<labels::Field> fields, const ExportOptions& options) {
  files::Contents contents = files::contents_of(std::move(fields));
  for (const auto& [dimension, length] : options.chunks) {
    const auto has_it = [&name = dimension](const labels::Variable& variable) {
      return std::ranges::count(variable.dimensions, name) > 0;
    };
    if (length < 1) fail(R"(a chunk can't be {} long, along "{}")", length, dimension);
    if (std::ranges::none_of(contents.variables, has_it))
      fail(R"(chunks are given for "{}", but there is no such dimension)", dimension);
  }
  for (std::size_t k = 0; k < arrays.size(); ++k) {
    files::Contents::Main& variable = contents.variables[k];
    variable.chunk =
        chosen_chunk(variable, options.chunks).value_or(usual_chunk({arrays[k], variable.extents}));
    if (std::string note = files::layout_note(arrays[k]); !note.empty())
      variable.attributes[files::kLayoutKey] = std::move(note);
  }
  contents.wants_chunks = !options.chunks.empty();
  return contents;
}

// It comes after the snapshot, so it knows of every step that the values hold.
void note_steps(const std::vector<library::Record>& records, files::Contents& contents) {
  catalog::NamesOf question{.only_with_steps = true};
  for (const library::Record& record : records) question.arrays.insert(record.id);
  const auto written = library::checked(
      "looking up its named steps",
      library::program("an export")
          .connection->ask<catalog::NamesOf::Reply>([&](store::Client& store, auto done) {
            store.cluster().call(question, std::move(done));
          }));
  for (std::size_t k = 0; k < records.size(); ++k)
    if (written.contains(records[k].id)) labels::add_steps_note(contents.variables[k].attributes);
}

// False if the nodes were given up, and nothing was written.
bool write_arrays(const files::Listing& list, const fs::path& file, const ExportOptions& options,
                  files::Nodes& nodes) {
  const bool is_zarr = file.extension() == ".zarr";
  if (!is_zarr && file.extension() != ".nc" && file.extension() != ".nc4")
    fail("its name must end in .nc or .zarr");
  if (options.zarr_version != 2 && options.zarr_version != 3)
    fail("the Zarr version must be 2 or 3");
  const int compression = options.compression.value_or(is_zarr ? 1 : 0);
  if (compression < 0 || compression > 9) fail("the level of compression must be from 0 to 9");
  Draft draft(file, is_zarr, options.overwrite);
  std::vector<dynamic::Array> arrays;
  std::vector<labels::Field> fields;
  const auto backup = library::program("an export").connection->begin_backup();
  std::optional<library::Instant> instant;
  std::vector<library::Record> records;
  std::vector<std::string> names;
  const auto catch_arrays = [&](const files::Listing& listing) {
    names = {}, records = {}, arrays = {}, fields = {};
    for (labels::Labelled& array : catch_still(listing, instant)) {
      names.push_back(array.record.name);
      records.push_back(array.record);
      arrays.emplace_back(instant->handles()[arrays.size()], array.record.type);
      array.record.layout.set_length(arrays.back().extents().front());
      fields.push_back(labels::load(array, labels::Axes::kOfVariable));
    }
  };
  catch_arrays(list);
  if (const std::set<std::string> terms = missing_terms(records, fields); !terms.empty()) {
    catch_arrays([&] {
      std::vector<std::string> all = list();
      for (const std::string& term : terms)
        if (std::ranges::count(all, term) == 0) all.push_back(term);
      return all;
    });
  }
  files::Contents contents = contents_for(arrays, std::move(fields), options);
  note_steps(records, contents);
  contents.compression = compression;
  Index total = 0;
  for (const dynamic::Array& array : arrays) {
    const Index count = dynamic::count_of(array.extents());
    total += count;
    if (is_zarr) nodes.expect(0, count * static_cast<Index>(size_of(array.type())));
  }
  const bool is_for_nodes = nodes.are_in_use();
  if (is_for_nodes && !is_zarr) fail("the nodes write only Zarr, as a NetCDF file has one writer");
  if (is_for_nodes) draft.hide_only_by_name();
  const auto writer = is_zarr ? files::create_zarr(draft.path(), contents, options.zarr_version)
                              : files::create_netcdf(draft.path(), contents);
  if (!is_for_nodes) {
    copy_out(*instant, arrays, contents, *writer, total, options.progress);
  } else if (!files::export_chunks(nodes, records, contents, draft.path(), options)) {
    return false;
  }
  if ((is_for_nodes || instant->may_move()) &&
      !std::ranges::equal(records, look_up(names), are_same))
    throw Conflict("an array was extended or edited");
  instant.reset();
  writer->close();
  files::make_restorable(draft.path(), contents, *writer);
  draft.publish([&] {
    const Index all = std::max<Index>(total, 1);  // A caller may divide by it.
    if (options.progress) options.progress(all, all);
  });
  return true;
}

// Only this process can keep to one snapshot while the arrays change.
void write_wherever_possible(const files::Listing& list, const fs::path& file,
                             const ExportOptions& options, files::Nodes& nodes) {
  try {
    if (write_arrays(list, file, options, nodes)) return;
  } catch (const Conflict&) {
    if (!nodes.are_in_use()) throw;
    nodes.give_up("the nodes can't export an array while it changes. They can export a tag of it");
  }
  write_arrays(list, file, options, nodes);
}

}  // namespace

void export_arrays(const std::vector<std::string>& names, const fs::path& file,
                   const ExportOptions& options) {
  files::export_arrays(names, file, options, files::Nodes(), [&] { return names; });
}

void files::export_arrays(const std::vector<std::string>& names, const Path& file,
                          const ExportOptions& options, Nodes nodes, const Listing& list) {
  const auto message = [&](std::string_view cause, const char* state = ". Nothing was written") {
    return fmt::format("cannot export \"{}\" to {}: {}{}", fmt::join(names, R"(", ")"),
                       file.string(), cause, state);
  };
  library::finish_saves();
  try {
    if (names.empty()) fail("no array was given");
    write_wherever_possible(list, fs::absolute(file.has_filename() ? file : file.parent_path()),
                            options, nodes);
  } catch (const Conflict&) {
    throw Conflict(message("another program changed an array meanwhile"));
  } catch (const files::LateFault& error) {
    throw Error(message(error.what(), ""));
  } catch (const Error& error) {
    throw Error(message(error.what()));
  } catch (const fs::filesystem_error& error) {
    throw Error(message(error.what()));
  }
}

}  // namespace tarn
