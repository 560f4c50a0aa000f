#include "files/source.hpp"

#include <absl/strings/strip.h>

#include "files/layout_note.hpp"
#include "files/zarr/store.hpp"

namespace tarn::files {
namespace {

// Returns `work(reader)`.
template <class Work>
auto with_reader(const Path& path, Work work) {
  return in_context(path.string(), [&] {
    try {
      if (std::filesystem::is_directory(path) || zarr::is_zip(path)) return work(*open_zarr(path));
      if (!std::filesystem::is_regular_file(path)) fail("there is no such file");
      return work(*open_netcdf(path));
    } catch (const std::filesystem::filesystem_error& error) {
      fail("{}", error.what());
    }
  });
}

}  // namespace

Source::Source(Path path, Stored stored, const Readings& readings)
    : path_(std::move(path)),
      stored_(std::move(stored)),
      decoder_(stored_, readings),
      layout_(labels::text_of(stored_.attributes, kLayoutKey)),
      modified_(std::filesystem::last_write_time(path_)) {
  stored_.attributes.clear();
}

std::pair<Source, Described> Source::open(const Path& path, const std::string& variable,
                                          const Readings& readings, Warnings& warnings) {
  return with_reader(path, [&](const Reader& reader) {
    const std::optional<Stored> stored = reader.find(std::string(absl::StripPrefix(variable, "/")));
    if (!stored)
      fail("it has no variable \"{}\". It has: {}", variable, fmt::join(reader.names(), ", "));
    if (!stored->holds.empty()) fail("\"{}\" holds {}", variable, stored->holds);
    if (stored->extents.empty()) fail("\"{}\" is a single value, with no dimensions", variable);
    Source source(path, *stored, readings);
    Described described =
        read_labels(reader, *stored, source.decoder_.describe(*stored), readings, warnings);
    return std::pair(std::move(source), std::move(described));
  });
}

Values Source::read(const Region& region) const {
  return with_reader(path_, [&](const Reader& reader) {
    const std::optional<Stored> now = reader.find(stored_.name);
    if (!now || now->type != stored_.type || now->extents != stored_.extents ||
        std::filesystem::last_write_time(path_) != modified_)
      fail("it changed while it was being read");
    return decoder_.decode(reader.read(*now, region));
  });
}

}  // namespace tarn::files
