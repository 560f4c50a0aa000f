#include "files/source.hpp"

#include <absl/strings/strip.h>

#include <deque>

namespace tarn::files {
namespace {

constexpr Index kMostLabelBytes = Index{256} << 20;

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

// Looks in the group of the variable `user`, and then in each group above.
std::optional<Stored> find_near(const Reader& reader, const std::string& user,
                                const std::string& name) {
  for (Path group = Path(user).parent_path();; group = group.parent_path()) {
    if (auto found = reader.find((group / name).lexically_normal().relative_path())) return found;
    if (group.empty()) return std::nullopt;
  }
}

Variable decoded(const Stored& stored, const Decoder& decoder) {
  return {Path(stored.name).filename(), decoder.type(), stored.dimensions, stored.extents,
          without_encoding(stored.attributes)};
}

// Why a variable can't be a label of `main`, or nothing.
std::string misfit(const Variable& label, const Variable& main) {
  if (dynamic::count_of(label.extents) * size_of(label.type) > kMostLabelBytes)
    return "it is over 256 MiB. Import it as an array of its own";
  for (std::size_t axis = 0; axis < label.dimensions.size(); ++axis) {
    const auto same = std::ranges::find(main.dimensions, label.dimensions[axis]);
    if (same != main.dimensions.end() &&
        main.extents[same - main.dimensions.begin()] != label.extents[axis])
      return fmt::format("its dimension {} has another length", *same);
  }
  return {};
}

std::map<std::string, Label> read_labels(const Reader& reader, const Stored& main,
                                         std::map<std::string, Text>& texts,
                                         const std::function<void(const std::string&)>& warn) {
  struct Wanted {
    std::string name;
    bool masked = true;
  };
  std::deque<Wanted> wanted;
  for (const std::string& name : main.dimensions) wanted.push_back({name, false});
  for (const std::string& name : labels::references_of(main)) wanted.push_back({name});
  std::map<std::string, Label> found;
  for (; !wanted.empty(); wanted.pop_front()) {
    const auto [name, masked] = wanted.front();
    std::optional<Stored> stored;
    try {
      stored = find_near(reader, main.name, name);
    } catch (const NotNumbers& error) {
      if (auto text = reader.read_text(error.variable)) texts.emplace(name, std::move(*text));
      warn(fmt::format("the coordinate \"{}\" was not kept, as it does not hold numbers", name));
    }
    if (!stored || stored->name == main.name || found.contains(Path(name).filename())) continue;
    if (const std::string reason = misfit(*stored, main); !reason.empty()) {
      warn(fmt::format("the coordinate \"{}\" was not kept, as {}", name, reason));
      continue;
    }
    const Decoder decoder(*stored, masked && !stored->extents.empty());
    Label label{decoded(*stored, decoder),
                decoder.decode(reader.read(*stored, dynamic::whole(stored->extents)))};
    found.emplace(Path(name).filename(), std::move(label));
    for (const std::string& more : labels::references_of(*stored)) wanted.push_back({more, masked});
  }
  return found;
}

}  // namespace

Source::Source(Path path, Stored stored)
    : path_(std::move(path)),
      stored_(std::move(stored)),
      decoder_(stored_),
      modified_(std::filesystem::last_write_time(path_)) {
  stored_.attributes.clear();
}

std::pair<Source, Field> Source::open(const Path& path, const std::string& variable,
                                      std::vector<std::string>& warnings) {
  return with_reader(path, [&](const Reader& reader) {
    const std::optional<Stored> stored = reader.find(std::string(absl::StripPrefix(variable, "/")));
    if (!stored)
      fail("it has no variable \"{}\". It has: {}", variable, fmt::join(reader.names(), ", "));
    if (stored->extents.empty() || stored->extents.size() > kMaxRank)
      fail("\"{}\" has {} dimensions, and an array has from 1 to 4", variable,
           stored->extents.size());
    const auto warn = [&](const std::string& warning) {
      if (std::ranges::count(warnings, warning) == 0) warnings.push_back(warning);
    };
    Source source(path, *stored);
    Field field{decoded(*stored, source.decoder_),
                read_labels(reader, *stored, source.texts_, warn),
                without_encoding(reader.attributes())};
    labels::drop_dangling_references(field);
    return std::pair(std::move(source), std::move(field));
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
