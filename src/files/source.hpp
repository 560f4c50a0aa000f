// One variable of one file, decoded.
#pragma once

#include "files/decoder.hpp"
#include "files/label_reader.hpp"

namespace tarn::files {

// Of whichever format the file has.
std::unique_ptr<Reader> open_reader(const Path& path, const Readings& readings = {});

// It holds no file open, so there can be thousands. Its faults name the file.
class Source {
 public:
  // Also gives the variable's description, and adds a warning for each label that can't be kept.
  static std::pair<Source, Described> open(const Path& path, const std::string& variable,
                                           const Readings& readings, Warnings& warnings);

  // Gives its description a time axis, if it has times in another form.
  void find_times(Field& field);

  const Path& path() const { return path_; }
  ElementType type() const { return decoder_.encoding().type; }
  const Shape& extents() const { return extents_; }
  const Shape& chunk() const { return chunk_; }
  // What an export recorded of its array's layout, or nothing.
  const std::string& layout() const { return layout_; }

  // Any thread may call this.
  Values read(Region region) const;
  // For when every value has been read. Throws if the file has changed since it was opened, or if
  // the values leave its limits in doubt.
  void check_whole() const;

 private:
  Source(Path path, Stored stored, const Readings& readings);

  Path path_;
  Readings readings_;
  Stored stored_;
  Shape extents_ = stored_.extents;  // These may have a first axis that the file lacks.
  Shape chunk_ = stored_.chunk;
  Decoder decoder_;
  std::string layout_;
  std::uint64_t stamp_ = 0;
};

}  // namespace tarn::files
