#include "files/backup_note.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <zlib.h>

#include "files/source.hpp"

namespace tarn::files {
namespace {

// The version, a checksum of the note and the file's metadata, and the base 64 of a Note. xarray
// hides a Zarr store's attributes that start with "_NC".
constexpr const char* kNoteKey = "_NC_tarn_description";
constexpr std::string_view kVersion = "1";

struct Note {
  std::vector<std::string> dimensions;
  TypedAttributes attributes;
  std::map<std::string, Variable> labels;  // By their names in the file.
  TypedAttributes file_attributes;
  TARN_FIELDS(dimensions, attributes, labels, file_attributes)
};

template <class T>
std::string bytes_of(const T& value) {
  const Buffer bytes = wire::encode_flat(value);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// The file may have `dimensions` under other names than the field, and so their coordinates.
Note note_of(const Field& field, const std::vector<std::string>& dimensions) {
  const std::vector<std::string>& own = field.variable.dimensions;
  Note note{own, field.variable.attributes, {}, field.file_attributes};
  for (const auto& [name, label] : field.labels) {
    const auto axis = std::ranges::find(own, name);
    note.labels[axis == own.end() ? name : dimensions.at(axis - own.begin())] = label.variable;
  }
  return note;
}

std::string checksum_of(const Reader& reader, const std::string& name, const Note& note) {
  std::vector<Variable> variables;
  const auto add = [&](const std::string& path) {
    variables.push_back(reader.find(path).value_or(Stored{}));
    variables.back().attributes.erase(kNoteKey);
  };
  add(name);
  for (const auto& [path, label] : note.labels) add(path);
  const std::string all = bytes_of(note) + bytes_of(variables) + bytes_of(reader.attributes(""));
  return fmt::format("{:08x}", crc32_z(0, reinterpret_cast<const Bytef*>(all.data()), all.size()));
}

void check_sound(const TypedAttributes& attributes) {
  for (const auto& [key, value] : attributes) {
    const auto* values = std::get_if<Values>(&value);
    if (values != nullptr &&
        (values->type > ElementType::float64 || values->bytes.size() % size_of(values->type) != 0))
      fail("its {} is damaged", kNoteKey);
  }
}

Label read_label(const Reader& reader, const std::string& path, const Variable& variable) {
  check_sound(variable.attributes);
  const std::optional<Stored> stored = reader.find(path);
  if (!stored || stored->extents != variable.extents || variable.type > ElementType::float64 ||
      variable.dimensions.size() != variable.extents.size())
    fail("its coordinate \"{}\" is absent, or not as its {} says", path, kNoteKey);
  if (stored->holds.empty())
    return {variable,
            converted(reader.read(*stored, dynamic::whole(stored->extents)), variable.type)};
  Text text = reader.read_text(*stored, /*is_one_letter_each=*/true);
  if (!text.lines) fail("its coordinate \"{}\" can't be read", path);
  return {variable, {variable.type}, std::move(text.lines)};
}

// Throws unless an import gives the variable's original.
void check_restores(const Path& file, const Contents::Main& variable) {
  Warnings warnings;
  const Field field = Source::open(file, variable.name, {}, warnings).second.field;
  const auto described = [](const Field& one) {
    return bytes_of(note_of(one, one.variable.dimensions));
  };
  if (!warnings.texts().empty()) fail("{}", warnings.texts().front());
  if (described(field) != described(variable.original)) fail("its attributes would change");
  for (const auto& [name, label] : variable.original.labels) {
    const Label& read = field.labels.at(name);
    if (read.text != label.text || !are_equal(read.values, label.values))
      fail("its coordinate \"{}\" would change", name);
  }
}

}  // namespace

void make_restorable(const Path& file, const Contents& contents, Writer& writer) {
  for (const Contents::Main& variable : contents.variables) {
    try {
      check_restores(file, variable);
    } catch (const Error&) {
      const Note note = note_of(variable.original, variable.dimensions);
      std::string checksum;
      with_reader(file, {}, nullptr, [&](const Reader& reader) {
        checksum = checksum_of(reader, variable.name, note);
      });
      writer.add_attribute(
          variable.name, kNoteKey,
          fmt::format("{} {} {}", kVersion, checksum, absl::Base64Escape(bytes_of(note))));
      in_context(fmt::format("\"{}\" could not be restored from it", variable.name),
                 [&] { check_restores(file, variable); });
    }
  }
}

std::optional<Described> described_as_noted(const Reader& reader, const Stored& variable,
                                            Warnings& warnings) {
  if (!variable.attributes.contains(kNoteKey)) return std::nullopt;
  const std::vector<std::string> words =
      absl::StrSplit(labels::text_of(variable.attributes, kNoteKey), ' ');
  std::optional<Note> note;
  if (std::string bytes;
      words.size() == 3 && words[0] == kVersion && absl::Base64Unescape(words[2], &bytes))
    note = wire::decode<Note>(Buffer::copy_of(bytes));
  if (!note || note->dimensions.size() != variable.extents.size() ||
      words[1] != checksum_of(reader, variable.name, *note)) {
    warnings.add(
        "\"{}\" was edited after its export, or is from a newer Tarn, so only what other "
        "programs see of its attributes and coordinates was kept",
        variable.name);
    return std::nullopt;
  }
  check_sound(note->attributes);
  check_sound(note->file_attributes);
  Field field{{Path(variable.name).filename(), variable.type, note->dimensions, variable.extents,
               note->attributes},
              {},
              note->file_attributes};
  Described described{std::move(field)};
  for (const auto& [path, label] : note->labels) {
    described.field.labels[label.name] = read_label(reader, path, label);
    described.paths[label.name] = path;
  }
  return described;
}

}  // namespace tarn::files
