#include <cstring>

#include "files/stamps.hpp"
#include "files/zarr/exports.hpp"
#include "files/zarr/text.hpp"

namespace tarn::files {
namespace {

using zarr::Data;
using zarr::Json;

// Undoes a pipeline, but for the order of its axes.
Data decode(const zarr::Pipeline& pipeline, Data data, Index count, std::size_t element_size) {
  const std::size_t size = count * element_size;
  data = zarr::undo(pipeline.codecs, std::move(data), size);
  if (data.size() != size)
    fail("it is truncated or damaged: it holds {} bytes, not {}", data.size(), size);
  if (pipeline.big_endian) zarr::swap_bytes(data, element_size);
  return data;
}

// Reads one region of one array.
class RegionReader {
 public:
  RegionReader(const zarr::Store& store, const zarr::Array& array, const Region& region)
      : store_(store),
        array_(array),
        region_(region),
        values_(Values::zeros(array.variable.type, dynamic::count_of(region.extents))) {}

  Values read(const Path& folder) && {
    const Shape& file_extents = array_.shards ? array_.shards->extents : array_.variable.chunk;
    dynamic::for_each_cell(region_, file_extents, [&](const Shape& position, const Region& cell) {
      const std::string key = zarr::key_of(position, array_.separator, array_.has_key_prefix);
      in_context(fmt::format("the chunk {}/{}", array_.variable.name, key), [&] {
        const std::optional<Path> file = zarr::chunk_file(store_, folder, array_, position);
        if (!file) return fill(cell);
        if (array_.shards) return read_shard(*array_.shards, *file, cell);
        place(store_.read(*file), cell);
      });
    });
    return std::move(values_);
  }

 private:
  void fill(const Region& cell) {
    dynamic::copy_shared(array_.fill.bytes.data(), cell, Shape(cell.extents.size()),
                         values_.bytes.data(), region_, size_of(values_.type));
  }

  void place(Data encoded, const Region& chunk) {
    const std::size_t element_size = size_of(values_.type);
    const Data data =
        decode(array_.pipeline, std::move(encoded), dynamic::count_of(chunk.extents), element_size);
    dynamic::copy_shared(data.data(), chunk,
                         zarr::strides_in(array_.pipeline.axis_order, chunk.extents),
                         values_.bytes.data(), region_, element_size);
  }

  void read_shard(const zarr::Shards& shards, const Path& file, const Region& shard) {
    const Shape& chunk_extents = array_.variable.chunk;
    Shape index_extents;
    for (std::size_t axis = 0; axis < chunk_extents.size(); ++axis)
      index_extents.push_back(shards.extents[axis] / chunk_extents[axis]);
    index_extents.push_back(2);
    const Index count = dynamic::count_of(index_extents);
    // An index has a fixed size, so any codec after its bytes is a checksum.
    const std::uint64_t size =
        count * sizeof(std::uint64_t) + shards.index.codecs.size() * sizeof(std::uint32_t);
    const std::uint64_t start = shards.index_is_last ? store_.size_of(file) - size : 0;
    const Data index =
        decode(shards.index, store_.read(file, start, size), count, sizeof(std::uint64_t));
    const auto* entries = reinterpret_cast<const std::uint64_t*>(index.data());
    const Shape strides = zarr::strides_in(shards.index.axis_order, index_extents);

    const auto read_chunk = [&](const Shape& position, const Region& chunk) {
      Index at = 0;
      for (std::size_t axis = 0; axis < position.size(); ++axis)
        at += position[axis] % index_extents[axis] * strides[axis];
      const std::uint64_t offset = entries[at];
      const std::uint64_t bytes = entries[at + strides.back()];
      if (offset == UINT64_MAX && bytes == UINT64_MAX) return fill(chunk);
      place(store_.read(file, offset, bytes), chunk);
    };
    dynamic::for_each_cell(dynamic::intersection(region_, shard), chunk_extents, read_chunk);
  }

  const zarr::Store& store_;
  const zarr::Array& array_;
  const Region& region_;
  Values values_;
};

class ZarrReader : public Reader {
 public:
  ZarrReader(const Path& path, bool is_blanked, Stamps* stamps)
      : given_(path),
        opened_(std::filesystem::canonical(path)),
        root_(opened_),
        store_(zarr::open_store(root_)),
        is_blanked_(is_blanked),
        stamps_(stamps) {
    // A zip file may hold the store's files, or its folder.
    if (zarr::is_zip(root_) && !is_node(root_)) {
      const std::vector<Path> nodes = nodes_in(root_);
      if (nodes.size() != 1)
        fail("it is a zip file that does not hold one Zarr store. Unzip it first");
      root_ = nodes.front();
    }
    if (!is_node(root_)) fail("it is not a Zarr store: it has no zarr.json, .zgroup or .zarray");
    if (!zarr::is_array(*store_, root_)) return;
    // An array that is opened by its own folder still has the coordinates beside it.
    only_folder_ = root_;
    Path name = root_.filename();
    while (name.extension() == ".zarr" || name.extension() == ".zip") name = name.stem();
    only_name_ = name;
    root_ = is_node(root_.parent_path()) ? root_.parent_path() : Path();
  }

  std::vector<std::string> names() const override { return contents().arrays; }

  std::map<std::string, std::string> passed_over() const override { return contents().others; }

  TypedAttributes attributes(const std::string& group) const override {
    if (root_.empty()) return {};
    for (const char* file : {"zarr.json", ".zattrs"}) note(root_ / group / file);
    if (group.empty()) check_not_lost(".zattrs");
    const Json metadata = zarr::read_json(*store_, root_ / group / "zarr.json");
    return zarr::attributes_of(metadata.is_null()
                                   ? zarr::read_json(*store_, root_ / group / ".zattrs")
                                   : metadata.value("attributes", Json()));
  }

  std::optional<Stored> find(const std::string& name) const override {
    const Path path(name);
    const bool is_inside = !name.empty() && path.is_relative() &&
                           std::find(path.begin(), path.end(), "..") == path.end();
    if (name != only_name_ && (root_.empty() || !is_inside)) return std::nullopt;
    if (zarr::is_array(*store_, folder_of(name))) note(folder_of(name));
    for (const char* file : {"zarr.json", ".zarray"}) note(folder_of(name) / file);
    if (!root_.empty() && !store_->contains(folder_of(name) / "zarr.json")) {
      for (const char* file : {"zarr.json", ".zarray", ".zattrs"})
        check_not_lost((folder_of(name) / file).lexically_relative(root_));
    }
    if (!zarr::is_array(*store_, folder_of(name))) return std::nullopt;
    return zarr::read_array(*store_, folder_of(name), name).variable;
  }

  std::optional<Variable> glance_at(const std::string& name) const override {
    try {
      return zarr::read_array(*store_, folder_of(name), name).variable;
    } catch (const Error&) {
      return std::nullopt;
    }
  }

  Values read(const Stored& variable, const Region& region) const override {
    const Path folder = folder_of(variable.name);
    const zarr::Array array = array_to_read(variable.name);
    if (array.variable.type != variable.type || array.variable.extents != variable.extents)
      fail("it changed while it was being read");
    return RegionReader(*store_, array, region).read(folder);
  }

  // An absent chunk holds the array's fill value, if it has one.
  Gaps gaps(const Stored& variable, const Region& region) const override {
    if (!variable.may_omit_zeros || (variable.is_exported && is_blanked_)) return {};
    const zarr::Array array = array_to_read(variable.name);
    Gaps gaps(dynamic::count_of(region.extents));
    dynamic::for_each_cell(region, variable.chunk, [&](const Shape& position, const Region& cell) {
      if (zarr::chunk_file(*store_, folder_of(variable.name), array, position)) return;
      dynamic::copy_shared(reinterpret_cast<const std::byte*>(&kGap), cell,
                           Shape(cell.extents.size()), reinterpret_cast<std::byte*>(gaps.data()),
                           region, 1);
    });
    return gaps;
  }

  Text read_text(const Stored& variable, bool /*is_one_letter_each*/) const override {
    const Path folder = folder_of(variable.name);
    const zarr::Array array = array_to_read(variable.name);
    try {
      return zarr::read_text(*store_, folder, array);
    } catch (const Error&) {
      if (variable.is_exported) throw;
      return {variable.dimensions};  // The values can do without it, unless they are joined.
    }
  }

 private:
  struct StoreContents {
    std::vector<std::string> arrays;
    std::map<std::string, std::string> others;
  };

  StoreContents contents() const {
    if (only_name_) return {{*only_name_}};
    StoreContents all;
    for (std::vector<Path> groups{root_}; !groups.empty(); groups.erase(groups.begin())) {
      for (const Path& node : store_->folders_in(groups.front())) {
        const std::string name = node.lexically_relative(root_);
        if (!is_node(node) && node.filename().string().find_first_of("._") == 0) continue;
        if (zarr::is_array(*store_, node)) {
          for (Path above = name; !above.empty(); above = above.parent_path())
            all.others.erase(above);
          all.arrays.push_back(name);
        } else if (std::filesystem::is_symlink(node)) {  // It might lead in a circle.
          all.others[name] = "is a link to a group. Import that by its own path";
        } else {
          if (!is_node(node) && is_node(groups.front()))
            all.others[name] = "is a folder without Zarr's metadata";
          groups.push_back(node);
        }
      }
    }
    std::ranges::sort(all.arrays);
    return all;
  }

  // By way of the path that was given, as a link in that may come to lead elsewhere.
  void note(const Path& path) const {
    if (stamps_ != nullptr) stamps_->note(given_ / path.lexically_relative(opened_));
  }

  zarr::Array array_to_read(const std::string& name) const {
    zarr::Array array = zarr::read_array(*store_, folder_of(name), name);
    array.needs_every_chunk = array.variable.is_exported && !is_blanked_;
    return array;
  }

  // Throws if a file of metadata is absent, though the store is an export that lists it.
  void check_not_lost(const Path& file) const {
    const bool is_3 = file.filename() == "zarr.json";
    if (store_->contains(root_ / file) || is_3 != store_->contains(root_ / "zarr.json")) return;
    if (zarr::files_of_export(*store_, root_, is_3).contains(file))
      fail(
          "it is an export that has lost its file {}. If that was removed on purpose, consolidate "
          "the store's metadata again",
          file.string());
  }

  bool is_node(const Path& folder) const {
    return std::ranges::any_of(std::array{"zarr.json", ".zgroup", ".zarray"},
                               [&](const char* name) { return store_->contains(folder / name); });
  }

  std::vector<Path> nodes_in(const Path& folder) const {
    std::vector<Path> nodes = store_->folders_in(folder);
    std::erase_if(nodes, [&](const Path& child) { return !is_node(child); });
    return nodes;
  }

  Path folder_of(const std::string& name) const {
    return name == only_name_ ? only_folder_ : root_ / name;
  }

  Path given_;
  Path opened_;  // The same, with no links.
  Path root_;    // Empty for an array that is in no group.
  std::unique_ptr<zarr::Store> store_;
  bool is_blanked_;
  Stamps* stamps_;
  Path only_folder_;
  std::optional<std::string> only_name_;  // If a single array was opened.
};

}  // namespace

std::unique_ptr<Reader> open_zarr(const Path& path, bool is_blanked, Stamps* stamps) {
  return std::make_unique<ZarrReader>(path, is_blanked, stamps);
}

}  // namespace tarn::files
