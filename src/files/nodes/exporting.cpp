#include "files/nodes/exporting.hpp"

#include "files/tiles.hpp"
#include "files/unstacked_array.hpp"
#include "files/zarr/chunks.hpp"

namespace tarn::files {
namespace {

// Empty files that any account can fill, if it knows their paths.
class OpenedFiles {
 public:
  explicit OpenedFiles(const Path& store) : above_(store.parent_path()) {}

  void add(const Path& file) {
    using enum std::filesystem::perms;
    zarr::write_file(file, {});
    widen(file, group_write | others_write);
    for (Path folder = file.parent_path(); folder != above_ && !usual_.contains(folder);
         folder = folder.parent_path())
      widen(folder, group_exec | others_exec);
  }

  void close() const {
    for (const auto& [path, usual] : usual_) std::filesystem::permissions(path, usual);
  }

 private:
  void widen(const Path& path, std::filesystem::perms more) {
    usual_[path] = std::filesystem::status(path).permissions();
    std::filesystem::permissions(path, usual_[path] | more);
  }

  Path above_;
  std::map<std::string, std::filesystem::perms> usual_;
};

}  // namespace

// Each step has its own snapshot. They are all the same only if nobody has written meanwhile.
bool export_chunks(Nodes& nodes, const std::vector<library::Record>& records,
                   const Contents& contents, const Path& store, const ExportOptions& options) {
  std::vector<dynamic::Array> arrays;
  std::vector<detail::Slot> slots;
  Index total = 0;
  for (const library::Record& record : records) {
    const library::Opened opened = library::open(record.name);
    if (opened.record.id != record.id || opened.record.layout != record.layout)
      throw Conflict("an array was extended or replaced");
    const dynamic::Array& array = arrays.emplace_back(opened.handle, record.type);
    slots.push_back(array.slot());
    total += dynamic::count_of(array.extents());
  }
  const library::Unwritten unwritten = library::unwritten_from_now(slots);
  Index done = 0;
  const auto write = [&](const UnstackedArray& array, const Contents::Main& variable,
                         std::span<const Region> tiles) {
    OpenedFiles files(store);
    const auto task_for = [&](std::size_t k) {
      ExportTile task{variable.type, tiles[k], array.boxes_of(tiles[k]), variable.chunk,
                      contents.compression};
      dynamic::for_each_cell(task.tile, task.chunk, [&](const Shape& position, const Region&) {
        files.add(task.files.emplace_back(
            zarr::chunk_file(store / variable.name, position, options.zarr_version)));
      });
      done += dynamic::count_of(task.tile.extents);
      return task;
    };
    nodes.run<ExportTile>(tiles.size(), task_for, {array.stacked()});
    files.close();
    if (!library::is_still_true(unwritten)) throw Conflict("an array was written");
    if (options.progress) options.progress(done, total);
  };
  for (std::size_t k = 0; k < arrays.size(); ++k) {
    const Contents::Main& variable = contents.variables[k];
    const UnstackedArray array(arrays[k], variable.extents);
    const Tiling tiling =
        plan_export(variable.extents, array.block(), variable.chunk, size_of(variable.type));
    for (std::span rest(tiling.tiles); !rest.empty() && nodes.are_in_use();)
      write(array, variable, Nodes::take_batch(rest));
  }
  return nodes.are_in_use();
}

}  // namespace tarn::files
