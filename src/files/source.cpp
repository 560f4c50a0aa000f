#include "files/source.hpp"

#include <absl/strings/strip.h>

#include "caller/library/crash_guard.hpp"
#include "files/backup_note.hpp"
#include "files/drafts.hpp"
#include "files/gaps.hpp"
#include "files/given_times.hpp"
#include "files/labels/steps_note.hpp"
#include "files/layout_note.hpp"
#include "files/tiles.hpp"
#include "files/time_scales.hpp"
#include "files/zarr/store.hpp"

namespace tarn::files {
namespace {

std::unique_ptr<Reader> open_reader(const Path& path, const Readings& readings, Stamps* stamps) {
  if (std::filesystem::is_directory(path)) return open_zarr(path, readings.is_blanked, stamps);
  if (!std::filesystem::is_regular_file(path)) fail("there is no such file");
  if (stamps != nullptr) stamps->note(path);
  return zarr::is_zip(path) ? open_zarr(path, readings.is_blanked) : open_netcdf(path, stamps);
}

// No attribute tells whether xarray wrote a missing time, and integers stay integers unless it did.
void declare_missing_times(const Reader& reader, Stored& stored) {
  if (!may_hold_not_a_time(stored)) return;
  const Shape one(stored.extents.size(), 1);
  for (const Region& tile :
       plan_tiles(stored.extents, one, stored.chunk, size_of(stored.type)).tiles) {
    const Values values = reader.read(stored, tile);
    stored.has_missing_times = std::ranges::count(values.elements<std::int64_t>(), kNotATime) > 0;
    if (stored.has_missing_times) return;
  }
}

// For a variable of one cell.
bool is_unwritten(const Reader& reader, const Stored& stored) {
  return has_gaps(reader, stored) ||
         (stored.default_fill && stored.default_fill->means != DefaultFill::Means::data &&
          are_equal(stored.default_fill->value,
                    reader.read(stored, dynamic::whole(stored.extents))));
}

}  // namespace

void with_reader(const Path& path, const Readings& readings, Stamps* stamps,
                 const std::function<void(const Reader&)>& work) {
  const std::string at_crash = fmt::format(
      "tarn: {}: the library that reads it crashed, so it may be damaged. Nothing was saved from "
      "it\n",
      path.string());
  in_context(path.string(), [&] {
    try {
      library::CrashGuard::run_or_exit([&] { work(*open_reader(path, readings, stamps)); },
                                       at_crash);
    } catch (const std::filesystem::filesystem_error& error) {
      fail("{}", error.what());
    }
  });
}

Source::Source(const Path& path, Stored stored, const Readings& readings)
    : path_(path),
      readings_(readings),
      stored_(std::move(stored)),
      decoder_(stored_, readings),
      layout_(labels::text_of(stored_.attributes, kLayoutKey)) {}

bool Source::holds_steps() const {
  TypedAttributes attributes = stored_.attributes;
  return labels::take_steps_note(attributes);
}

void Source::read_from(wire::Reader& reader) {
  auto all = fields();
  reader.get(all);
  if (reader.ok()) decoder_ = Decoder(stored_, readings_);
}

std::pair<Source, Described> Source::open(const Path& given, const std::string& variable,
                                          const Readings& readings, Warnings& warnings) {
  const std::optional<Path> aside = store_moved_aside(given);
  const Path& path = aside ? *aside : given;
  if (aside)
    warnings.add(
        "an export has not finished replacing {}, so the store that had that name was read, from "
        "{}",
        given.string(), path.string());
  const std::string name(absl::StripPrefix(variable, "/"));
  Stamps stamps;
  Source source;
  Described described;
  with_reader(path, readings, &stamps, [&](const Reader& reader) {
    std::optional<Stored> stored = reader.find(name);
    if (!stored)
      fail("it has no variable \"{}\". It has: {}", variable, fmt::join(reader.names(), ", "));
    if (!stored->holds.empty()) fail("\"{}\" holds {}", variable, stored->holds);
    if (stored->extents.empty()) fail("\"{}\" is a single value, with no dimensions", variable);
    Readings own = readings;
    // A grid mapping is only its attributes, so most writers give it no value.
    if (own.fill == Readings::Fill::unknown && dynamic::count_of(stored->extents) == 1 &&
        defines_projection(*stored) && is_unwritten(reader, *stored))
      own.fill = Readings::Fill::missing;
    stored->has_missing_gaps = own.fill == Readings::Fill::missing && has_gaps(reader, *stored);
    if (own.fill != Readings::Fill::data) declare_missing_times(reader, *stored);
    source = Source(path, *stored, own);
    std::optional<Described> noted = described_as_noted(reader, *stored, warnings);
    described =
        noted ? std::move(*noted)
              : read_labels(reader, *stored, source.decoder_.describe(*stored), readings, warnings);
    described.field.variable.type = source.type();
  });
  source.stamps_ = std::move(stamps);
  return {std::move(source), std::move(described)};
}

void Source::find_times(Field& field) {
  if (!in_context(path_, [&] { return find_times_in_other_forms(field); })) return;
  extents_.insert(extents_.begin(), 1);
  if (!chunk_.empty()) chunk_.insert(chunk_.begin(), 1);
  layout_.clear();
}

Values Source::read(Region region) const try {
  for (Shape* part : {&region.first, &region.extents})
    part->erase(part->begin(), part->end() - std::ssize(stored_.extents));
  Values values;
  Stamps reached;  // On another machine, an HDF5 file may lead to other files.
  with_reader(path_, readings_, std::filesystem::is_regular_file(path_) ? &reached : nullptr,
              [&](const Reader& reader) {
                const std::optional<Stored> now = reader.find(stored_.name);
                const auto changed = [] { fail("it changed while it was being read"); };
                if (!now || now->type != stored_.type || now->extents != stored_.extents) changed();
                if (!stamps_.has_paths_of(reached)) fail("it now leads to other files than it did");
                const Gaps gaps = reader.gaps(*now, region);
                values = with_gaps_settled(decoder_.decode(reader.read(*now, region), region), gaps,
                                           now->name, readings_.fill);
                if (values.type != type()) changed();
              });
  return values;
} catch (const Error&) {
  stamps_.check();  // A change is the likelier cause.
  throw;
}

void Source::check_whole() const {
  in_context(path_, [&] { decoder_.check_whole(); });
}

}  // namespace tarn::files
