#include "files/source.hpp"

#include <absl/strings/strip.h>
#include <sys/stat.h>
#include <xxhash.h>

#include "files/backup_note.hpp"
#include "files/drafts.hpp"
#include "files/given_times.hpp"
#include "files/layout_note.hpp"
#include "files/tiles.hpp"
#include "files/time_scales.hpp"
#include "files/zarr/store.hpp"

namespace tarn::files {
namespace {

// Returns `work(reader)`.
template <class Work>
auto with_reader(const Path& path, const Readings& readings, Work work) {
  return in_context(path.string(), [&] {
    try {
      return work(*open_reader(path, readings));
    } catch (const std::filesystem::filesystem_error& error) {
      fail("{}", error.what());
    }
  });
}

[[noreturn]] void changed() { fail("it changed while it was being read"); }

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

}  // namespace

std::uint64_t stamp_of(const Path& file) {
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0) return 0;
  const std::array<std::int64_t, 4> facts{static_cast<std::int64_t>(status.st_ino), status.st_size,
                                          status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
  return XXH3_64bits(facts.data(), sizeof facts);
}

std::uint64_t stamp_of(const Path& path, const std::string& variable) {
  namespace fs = std::filesystem;
  std::uint64_t stamp = stamp_of(path);
  std::error_code error;  // What can't be listed is left to the reader.
  const Path own = path / Path(variable).relative_path();
  const Path folder = fs::is_directory(own, error) ? own : path;
  if (!fs::exists(folder / ".zarray", error) && !fs::exists(folder / "zarr.json", error))
    return stamp;
  fs::recursive_directory_iterator entry(folder, fs::directory_options::skip_permission_denied,
                                         error);
  for (; entry != fs::recursive_directory_iterator(); entry.increment(error))
    stamp += stamp_of(entry->path());
  return stamp;
}

std::unique_ptr<Reader> open_reader(const Path& path, const Readings& readings) {
  if (std::filesystem::is_directory(path) || zarr::is_zip(path))
    return open_zarr(path, readings.is_blanked);
  if (!std::filesystem::is_regular_file(path)) fail("there is no such file");
  return open_netcdf(path);
}

Source::Source(const Path& path, Stored stored, const Readings& readings)
    : path_(path),
      readings_(readings),
      stored_(std::move(stored)),
      decoder_(stored_, readings),
      layout_(labels::text_of(stored_.attributes, kLayoutKey)) {}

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
  const std::uint64_t stamp = stamp_of(path, name);
  const std::uint64_t own_stamp = stamp_of(path);
  return with_reader(path, readings, [&](const Reader& reader) {
    std::optional<Stored> stored = reader.find(name);
    if (!stored)
      fail("it has no variable \"{}\". It has: {}", variable, fmt::join(reader.names(), ", "));
    if (!stored->holds.empty()) fail("\"{}\" holds {}", variable, stored->holds);
    if (stored->extents.empty()) fail("\"{}\" is a single value, with no dimensions", variable);
    if (readings.fill != Readings::Fill::data) declare_missing_times(reader, *stored);
    Source source(path, *stored, readings);
    source.stamp_ = stamp;
    source.own_stamp_ = own_stamp;
    if (std::optional<Field> noted = field_as_noted(reader, *stored, warnings)) {
      noted->variable.type = source.type();
      return std::pair(std::move(source), Described{std::move(*noted)});
    }
    Described described =
        read_labels(reader, *stored, source.decoder_.describe(*stored), readings, warnings);
    return std::pair(std::move(source), std::move(described));
  });
}

void Source::find_times(Field& field) {
  if (!in_context(path_, [&] { return find_times_in_other_forms(field); })) return;
  extents_.insert(extents_.begin(), 1);
  if (!chunk_.empty()) chunk_.insert(chunk_.begin(), 1);
  layout_.clear();
}

Values Source::read(Region region) const {
  for (Shape* part : {&region.first, &region.extents})
    part->erase(part->begin(), part->end() - std::ssize(stored_.extents));
  return with_reader(path_, readings_, [&](const Reader& reader) {
    const std::optional<Stored> now = reader.find(stored_.name);
    if (!now || now->type != stored_.type || now->extents != stored_.extents) changed();
    return decoder_.decode(reader.read(*now, region), region);
  });
}

void Source::check_whole() const {
  in_context(path_, [&] {
    if (stamp_of(path_, stored_.name) != stamp_) changed();
    decoder_.check_whole();
  });
}

}  // namespace tarn::files
