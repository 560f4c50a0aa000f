// A NetCDF file or a Zarr store. Faults are thrown as tarn::Error, without the file's name.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "files/labels/variable.hpp"

namespace tarn::files {

using labels::Attribute;
using labels::fail;
using labels::Field;
using labels::is_float;
using labels::Label;
using labels::Number;
using labels::Region;
using labels::Shape;
using labels::TypedAttributes;
using labels::Values;
using labels::Variable;

// NumPy's NaT. xarray writes it among times of int64, with no attribute to mark it.
inline constexpr std::int64_t kNotATime = INT64_MIN;
using Path = std::filesystem::path;

// What a format puts in cells that were never written, where no attribute gives that value.
struct DefaultFill {
  Values value;
  // What the format's conventions take it for.
  enum class Means : std::uint8_t { unknown, missing, data } means = Means::unknown;
  TARN_FIELDS(value, means)
};

// A variable as it is stored, before any decoding. Its name is its path, as in "group/name".
struct Stored : Variable {
  Shape chunk;        // What must be read in order to read one element.
  std::string holds;  // Empty for numbers. Otherwise what it holds, and `type` means nothing.
  // They tell apart dimensions of one name in different groups. Empty if the format has only names.
  std::vector<int> dimension_ids;
  std::vector<std::size_t> loose_axes;  // Of an HDF5 dataset: those with no scale attached.
  std::optional<DefaultFill> default_fill;
  std::optional<Shape> written;    // Its own extents, if it ends before its dimensions do.
  bool has_typed_limits = true;    // JSON doesn't tell a number's type.
  bool has_implied_fill = false;   // Its _FillValue may be only a library's default.
  bool has_missing_times = false;  // It was found to hold kNotATime.
  bool is_exported = false;        // By Tarn, which leaves nothing out.
  bool has_missing_gaps = false;   // It was found to have gaps, and the user calls them missing.
  bool may_omit_zeros = false;     // Some writers of the format leave a gap where all cells are 0.
  TARN_FIELDS(name, type, dimensions, extents, attributes, chunk, holds, dimension_ids, loose_axes,
              default_fill, written, has_typed_limits, has_implied_fill, has_missing_times,
              is_exported, has_missing_gaps, may_omit_zeros)
};

// A mark for each cell of a region: kGap if the file stores nothing for it. Empty if none is.
using Gaps = std::vector<std::uint8_t>;
inline constexpr std::uint8_t kGap = 1;

// The elements of a variable of text, such as the names of stations.
constexpr Index kMostTextElements = Index{1} << 26;  // In one read.

struct Text {
  std::vector<std::string> dimensions;   // Without one that only runs along each line.
  std::optional<labels::Strings> lines;  // None if they can't be read.
  bool is_utf8 = false;                  // Otherwise _Encoding may tell.
};

class Reader {
 public:
  virtual ~Reader() = default;

  virtual std::vector<std::string> names() const = 0;
  // What the file has beside those, and why each can't be read, as in "has a type that...".
  virtual std::map<std::string, std::string> passed_over() const = 0;
  // Of a group that holds a variable. The root is "".
  virtual TypedAttributes attributes(const std::string& group) const = 0;
  virtual std::optional<Stored> find(const std::string& name) const = 0;
  // The attributes of one of names() whose values are not wanted. None if they can't be read.
  virtual std::optional<Variable> glance_at(const std::string& name) const = 0;
  // In row-major order, and in this machine's byte order.
  virtual Values read(const Stored& variable, const Region& region) const = 0;
  // Where read() gives only what the format's library would make up. Ask before this reader has
  // read the variable, as HDF5 then counts what it has made up as stored.
  virtual Gaps gaps(const Stored& variable, const Region& region) const = 0;
  // For a variable that is not numbers. The last axis of one of characters runs along each line,
  // unless `is_one_letter_each`.
  virtual Text read_text(const Stored& variable, bool is_one_letter_each) const = 0;
  // The same for a region of whole lines. A format may have none to give unless that is all of
  // them.
  virtual Text read_lines(const Stored& variable, bool is_one_letter_each,
                          const Region& region) const {
    return region.extents == variable.extents ? read_text(variable, is_one_letter_each)
                                              : Text{variable.dimensions};
  }
};

// What an export puts in one file.
struct Contents {
  struct Main : Variable {
    Shape chunk;
    Field original;  // What an import must give.
  };
  std::vector<Main> variables;
  std::map<std::string, Label> labels;
  TypedAttributes attributes;
  int compression = 0;
  bool wants_chunks = false;  // Even in a format that can do without.
};

// Is made with a file's contents, and writes all but the values of its main variables.
class Writer {
 public:
  virtual ~Writer() = default;

  // The region is made of whole chunks, cut off at the variable's edge. Any thread may call this.
  virtual void write(const Contents::Main& variable, const Region& region,
                     const Values& values) = 0;
  virtual void close() = 0;
  // For a main variable, after close().
  virtual void add_attribute(const std::string& variable, const std::string& key,
                             const std::string& text) = 0;
};

// Calls `visit(position in the grid, region, bytes)` for each chunk, padded at the edge.
template <class Visit>
void for_each_chunk(const Region& region, const Values& values, const Shape& extents,
                    const Visit& visit) {
  dynamic::for_each_cell(region, extents, [&](const Shape& position, const Region& cell) {
    Values chunk = Values::zeros(values.type, dynamic::count_of(extents));
    dynamic::copy_shared(values.bytes.data(), region, dynamic::strides_of(region.extents),
                         chunk.bytes.data(), cell, size_of(values.type));
    visit(position, cell, chunk.bytes);
  });
}

class Stamps;

// Given `stamps`, a reader notes there what else it reads than the path itself.
std::unique_ptr<Reader> open_netcdf(const Path& file, Stamps* stamps = nullptr);
// A folder, or a zip file. An export may lack chunks only if it `is_blanked`.
std::unique_ptr<Reader> open_zarr(const Path& path, bool is_blanked = false,
                                  Stamps* stamps = nullptr);
std::unique_ptr<Writer> create_netcdf(const Path& file, const Contents& contents);
std::unique_ptr<Writer> create_zarr(const Path& folder, const Contents& contents, int version);

// Returns `work()`, and starts the message of an Error from it with `context`.
template <class Work>
decltype(auto) in_context(const std::string& context, Work&& work) {
  try {
    return work();
  } catch (const Error& error) {
    fail("{}: {}", context, error.what());
  }
}

// Whether netcdf-c gives such a name to an axis that has no dimension scale.
inline bool is_made_up(std::string_view dimension) { return dimension.starts_with("phony_dim_"); }

}  // namespace tarn::files
