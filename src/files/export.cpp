#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <deque>
#include <future>

#include "files/encoding.hpp"
#include "files/labels/stored.hpp"
#include "files/tiles.hpp"
#include "tarn/files.hpp"
#include "tarn/step.hpp"

namespace tarn {
namespace {

namespace fs = std::filesystem;
using labels::fail;

// A file or folder beside its destination, which is removed unless it is moved there.
class Draft {
 public:
  explicit Draft(const fs::path& destination) : destination_(destination), path_(destination) {
    path_ += ".partial-" + dynamic::unique_token();
  }
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }

  const fs::path& path() const { return path_; }

  void publish(bool overwrite) const {
    if (fs::is_directory(path_))
      for (const auto& entry : fs::recursive_directory_iterator(path_)) sync(entry);
    sync(path_);
    check_destination(destination_, overwrite);
    const Draft old(destination_);  // One folder can't be renamed over another.
    const bool replaces_folder = fs::is_directory(destination_);
    if (replaces_folder) fs::rename(destination_, old.path_);
    try {
      fs::rename(path_, destination_);
    } catch (const fs::filesystem_error&) {
      if (replaces_folder) fs::rename(old.path_, destination_);
      throw;
    }
    // The new name must last before the old contents go. A folder need not be readable.
    if (::access(destination_.parent_path().c_str(), R_OK) == 0) sync(destination_.parent_path());
  }

  static void check_destination(const fs::path& path, bool overwrite) {
    if (!fs::is_directory(path.parent_path()))
      fail("there is no folder {}", path.parent_path().string());
    if (!fs::exists(path)) return;
    if (!overwrite) fail("it already exists. Choose another name, or ask to overwrite it");
    if (fs::is_directory(path) != (path.extension() == ".zarr") ||
        (fs::is_directory(path) && !fs::exists(path / ".zgroup") &&
         !fs::exists(path / "zarr.json")))
      fail("what is there already is not of that format, so it is not overwritten");
  }

 private:
  static void sync(const fs::path& path) {
    const int file = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
    const int error = file < 0 || ::fsync(file) != 0 ? errno : 0;
    if (file >= 0) ::close(file);
    if (error != 0) fail("cannot sync {}: {}", path.string(), std::strerror(error));
  }

  fs::path destination_;
  fs::path path_;
};

labels::Field field_to_write(const Description& array) {
  labels::Field field = labels::load(array);
  // A reader would apply an attribute such as scale_factor to values that are already decoded.
  field.variable.attributes = files::without_encoding(std::move(field.variable.attributes));
  if (field.labels.contains(field.variable.name))
    fail("the variable would have the same name as its coordinate \"{}\". Rename the array",
         field.variable.name);
  std::map<std::string, Index> lengths;
  for (std::size_t axis = 0; axis < array.extents.size(); ++axis) {
    const std::string& name = field.variable.dimensions[axis];
    if (lengths.try_emplace(name, array.extents[axis]).first->second != array.extents[axis])
      fail(R"(its attribute "dimensions" names two axes of different lengths "{}")", name);
  }
  return field;
}

// This thread reads tiles, in one step so that they are of one snapshot. Others write them.
void copy_out(const dynamic::Array& array, const dynamic::Shape& chunk, files::Writer& writer,
              const Progress& progress) {
  const files::Tiling tiling =
      files::plan_tiles(array.extents(), chunk, chunk, size_of(array.type()));
  std::deque<std::future<void>> writes;
  Index done = 0;
  step([&] {
    for (const dynamic::Region& tile : tiling.tiles) {
      for (; writes.size() >= tiling.at_once; writes.pop_front()) writes.front().get();
      auto values = labels::Values::zeros(array.type(), dynamic::count_of(tile.extents));
      array.get(tile, values.bytes);
      writes.push_back(std::async(std::launch::async, [&writer, &tile, held = std::move(values)] {
        writer.write(tile, held);
      }));
      done += dynamic::count_of(tile.extents);
      if (progress) progress(done, dynamic::count_of(array.extents()));
    }
  });
  for (std::future<void>& write : writes) write.get();
}

// Whole blocks, joined until a chunk is worth a file of its own.
dynamic::Shape chunk_for(const dynamic::Array& array) {
  constexpr Index kChunkElements = Index{1} << 20;
  dynamic::Shape chunk = array.block();
  for (auto axis = std::ssize(chunk) - 1; axis >= 0; --axis) {
    const Index factor = std::max<Index>(kChunkElements / dynamic::count_of(chunk), 1);
    chunk[axis] = std::clamp<Index>(array.extents()[axis], 1, chunk[axis] * factor);
  }
  return chunk;
}

void write_array(const std::string& name, const fs::path& file, const ExportOptions& options) {
  const bool is_zarr = file.extension() == ".zarr";
  if (!is_zarr && file.extension() != ".nc" && file.extension() != ".nc4")
    fail("its name must end in .nc or .zarr");
  if (options.zarr_version != 2 && options.zarr_version != 3)
    fail("the Zarr version must be 2 or 3");
  Draft::check_destination(file, options.overwrite);
  const Description description = describe(name);
  const auto array = dynamic::Array::open(description);
  const labels::Field field = field_to_write(description);
  const dynamic::Shape chunk = chunk_for(array);
  const Draft draft(file);
  const auto writer = is_zarr ? files::create_zarr(draft.path(), field, chunk, options.zarr_version)
                              : files::create_netcdf(draft.path(), field);
  copy_out(array, chunk, *writer, options.progress);
  writer->close();
  draft.publish(options.overwrite);
}

}  // namespace

void export_file(const std::string& name, const fs::path& file, const ExportOptions& options) {
  const auto message = [&](std::string_view cause) {
    return fmt::format("cannot export \"{}\" to {}: {}. Nothing was written", name, file.string(),
                       cause);
  };
  try {
    write_array(name, fs::absolute(file.has_filename() ? file : file.parent_path()), options);
  } catch (const Conflict&) {
    throw Conflict(message("another program changed the array meanwhile"));
  } catch (const Error& error) {
    throw Error(message(error.what()));
  } catch (const fs::filesystem_error& error) {
    throw Error(message(error.what()));
  }
}

}  // namespace tarn
