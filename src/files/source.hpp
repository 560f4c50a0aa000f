// One variable of one file, decoded.
#pragma once

#include "files/decoder.hpp"
#include "files/label_reader.hpp"

namespace tarn::files {

// Of whichever format the file has.
std::unique_ptr<Reader> open_reader(const Path& path, const Readings& readings = {});

// Changes when the file is replaced or written. Machines that share the file agree on it.
std::uint64_t stamp_of(const Path& file);
// The same, and in a store also when any file of this variable is.
std::uint64_t stamp_of(const Path& path, const std::string& variable);

// It holds no file open, so there can be thousands. Its faults name the file.
class Source {
 public:
  Source() = default;
  // Also gives the variable's description, and adds a warning for each label that can't be kept.
  static std::pair<Source, Described> open(const Path& path, const std::string& variable,
                                           const Readings& readings, Warnings& warnings);

  // Gives its description a time axis, if it has times in another form.
  void find_times(Field& field);

  Path path() const { return path_; }
  ElementType type() const { return decoder_.encoding().type; }
  const Shape& extents() const { return extents_; }
  const Shape& chunk() const { return chunk_; }
  // What an export recorded of its array's layout, or nothing.
  const std::string& layout() const { return layout_; }
  const Decoder& decoder() const { return decoder_; }
  // From before it was opened: that of its variable, and that of the path alone.
  std::uint64_t stamp() const { return stamp_; }
  std::uint64_t own_stamp() const { return own_stamp_; }

  // Any thread may call this.
  Values read(Region region) const;
  // For when every value has been read. Throws if the file has changed since it was opened, or if
  // the values leave its limits in doubt.
  void check_whole() const;

  TARN_FIELDS(path_, readings_.fill, readings_.limits, readings_.is_blanked, stored_, extents_,
              chunk_, layout_, stamp_, own_stamp_)
  void read_from(wire::Reader& reader);

 private:
  Source(const Path& path, Stored stored, const Readings& readings);

  std::string path_;
  Readings readings_;
  Stored stored_;
  Shape extents_ = stored_.extents;  // These may have a first axis that the file lacks.
  Shape chunk_ = stored_.chunk;
  Decoder decoder_;
  std::string layout_;
  std::uint64_t stamp_ = 0;
  std::uint64_t own_stamp_ = 0;
};

}  // namespace tarn::files
