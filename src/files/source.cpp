#include "files/source.hpp"

#include <absl/strings/strip.h>

namespace tarn::files {
namespace {

// Returns `work(reader)`.
template <class Work>
auto with_reader(const Path& path, Work work) {
  return in_context(path.string(), [&] {
    try {
      if (std::filesystem::is_directory(path)) return work(*open_zarr(path));
      if (!std::filesystem::is_regular_file(path)) fail("there is no such file");
      return work(*open_netcdf(path));
    } catch (const std::filesystem::filesystem_error& error) {
      fail("{}", error.what());
    }
  });
}

}  // namespace

Source::Source(Path path, Stored stored)
    : path_(std::move(path)),
      stored_(std::move(stored)),
      decoder_(stored_),
      modified_(std::filesystem::last_write_time(path_)) {
  stored_.attributes.clear();
}

std::pair<Source, Described> Source::open(const Path& path, const std::string& variable,
                                          Warnings& warnings) {
  return with_reader(path, [&](const Reader& reader) {
    const std::optional<Stored> stored = reader.find(std::string(absl::StripPrefix(variable, "/")));
    if (!stored)
      fail("it has no variable \"{}\". It has: {}", variable, fmt::join(reader.names(), ", "));
    if (!stored->holds.empty()) fail("\"{}\" holds {}", variable, stored->holds);
    if (stored->extents.empty() || stored->extents.size() > kMaxRank)
      fail("\"{}\" has {} dimensions, and an array has from 1 to 4", variable,
           stored->extents.size());
    Source source(path, *stored);
    Described described = read_labels(reader, *stored, source.decoder_.describe(*stored), warnings);
    return std::pair(std::move(source), std::move(described));
  });
}

Values Source::read(const Region& region, Warnings& warnings) const {
  return with_reader(path_, [&](const Reader& reader) {
    const std::optional<Stored> now = reader.find(stored_.name);
    if (!now || now->type != stored_.type || now->extents != stored_.extents ||
        std::filesystem::last_write_time(path_) != modified_)
      fail("it changed while it was being read");
    return decoder_.decode(reader.read(*now, region), warnings);
  });
}

}  // namespace tarn::files
