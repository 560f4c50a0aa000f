#include <absl/strings/ascii.h>

#include <limits>
#include <set>

#include "files/netcdf/file.hpp"
#include "files/zarr/codecs.hpp"

namespace tarn::files {
namespace {

void check_written(herr_t code) {
  if (code < 0) fail("HDF5 cannot write to it. The disk may be full");
}

void check_write(int code) {
  if (code == NC_EHDFERR) check_written(-1);
  netcdf::check(code);
}

nc_type type_for(ElementType type) { return netcdf::kTypes.at(static_cast<std::size_t>(type)); }

std::vector<const char*> pointers_to(const labels::Strings& strings) {
  std::vector<const char*> lines(strings.size());
  std::ranges::transform(strings, lines.begin(),
                         [](const std::string& line) { return line.c_str(); });
  return lines;
}

// For an attribute whose name NetCDF-4 reserves or forbids.
std::string other_name(std::string name, const TypedAttributes& taken) {
  std::ranges::replace_if(
      name, [](char letter) { return !absl::ascii_isalnum(letter); }, '_');
  do {
    name += '_';
  } while (taken.contains(name));
  return name;
}

bool has_default_fill(const Values& values) {
  if (is_float(values.type) || size_of(values.type) == 1) return false;
  const Values fill = netcdf::default_fill(values.type);
  return with_element_type(values.type, [&]<class T>(T) {
    return std::ranges::count(values.elements<T>(), fill.elements<T>().front()) > 0;
  });
}

class NetcdfWriter : public Writer {
 public:
  NetcdfWriter(const Path& path, const Contents& contents)
      : path_(std::filesystem::absolute(path)), level_(contents.compression) {
    const netcdf::Lock lock;
    // netcdf-c reports any fault of HDF5's as a lack of permission.
    if (nc_create(path_.c_str(), NC_NETCDF4 | NC_NOCLOBBER, &file_.id) != NC_NOERR) {
      netcdf::note_failed_close();
      check_written(-1);
    }
    check_write(nc_set_fill(file_.id, NC_NOFILL, nullptr));  // Every value is about to be written.
    put_attributes(NC_GLOBAL, contents.attributes);
    for (const Contents::Main& variable : contents.variables)
      define_main(variable, contents.wants_chunks);
    for (const auto& [name, label] : contents.labels) {
      const int id = define(label.variable, label.text ? NC_STRING : type_for(label.variable.type));
      if (level_ > 0 && !label.text && !label.variable.extents.empty())
        check_write(nc_def_var_deflate(file_.id, id, 1, 1, level_));
    }
    check_write(nc_enddef(file_.id));
    for (const auto& [name, label] : contents.labels) {
      if (dynamic::count_of(label.variable.extents) == 0) continue;
      if (!label.text && has_default_fill(label.values))
        with_fill_as_data_.insert(netcdf::name_as_stored(file_.id, name));
      check_write(label.text
                      ? nc_put_var_string(file_.id, ids_.at(name), pointers_to(*label.text).data())
                      : nc_put_var(file_.id, ids_.at(name), label.values.bytes.data()));
    }
    if (level_ == 0) return;
    // netcdf-c would compress under the lock, on one core. HDF5 takes chunks that are ready.
    reopen_with_hdf5();
  }
  NetcdfWriter(const NetcdfWriter&) = delete;
  NetcdfWriter& operator=(const NetcdfWriter&) = delete;
  ~NetcdfWriter() override {
    const netcdf::Lock lock;
    hdf5_.reset();
  }

  void write(const Contents::Main& variable, const Region& region, const Values& values) override {
    if (has_default_fill(values)) {
      const netcdf::Lock lock;
      with_fill_as_data_.insert(names_.at(variable.name));
    }
    if (level_ > 0) return write_compressed(variable, region, values);
    const netcdf::Lock lock;
    check_write(nc_put_vara(file_.id, ids_.at(variable.name), netcdf::sizes_of(region.first).data(),
                            netcdf::sizes_of(region.extents).data(), values.bytes.data()));
  }

  void close() override {
    const netcdf::Lock lock;
    if (!hdf5_ && with_fill_as_data_.empty()) return check_write(file_.close());
    if (!hdf5_) reopen_with_hdf5();
    for (const std::string& name : with_fill_as_data_)
      check_written(H5Oset_comment(netcdf::open_dataset(*hdf5_, name).id, netcdf::kAllData));
    check_written(H5Fflush(hdf5_->id, H5F_SCOPE_GLOBAL));
    check_written(hdf5_->close());
  }

  void add_attribute(const std::string& variable, const std::string& key,
                     const std::string& text) override {
    const netcdf::Lock lock;
    check_write(nc_open(path_.c_str(), NC_WRITE, &file_.id));
    int id = 0;
    check_write(nc_inq_varid(file_.id, variable.c_str(), &id));
    put_attributes(id, {{key, text}});
    check_write(file_.close());
  }

 private:
  void reopen_with_hdf5() {
    check_write(file_.close());
    hdf5_.emplace(H5Fopen(path_.c_str(), H5F_ACC_RDWR, H5P_DEFAULT));
  }

  void write_compressed(const Contents::Main& variable, const Region& region,
                        const Values& values) const {
    for_each_chunk(
        region, values, variable.chunk,
        [&](const Shape& /*position*/, const Region& cell, const zarr::Data& bytes) {
          const zarr::Data packed = zarr::shuffle_and_deflate(bytes, size_of(values.type), level_);
          const std::vector<hsize_t> first(cell.first.begin(), cell.first.end());
          const netcdf::Lock lock;
          netcdf::Hdf5Id dataset = netcdf::open_dataset(*hdf5_, names_.at(variable.name));
          check_written(H5Dwrite_chunk(dataset.id, H5P_DEFAULT, 0, first.data(), packed.size(),
                                       packed.data()));
          check_written(dataset.close());
        });
  }

  void define_main(const Contents::Main& variable, bool wants_chunks) {
    const int id = define(variable, type_for(variable.type));
    names_[variable.name] = netcdf::name_as_stored(file_.id, variable.name);
    if (wants_chunks || level_ > 0)
      check_write(
          nc_def_var_chunking(file_.id, id, NC_CHUNKED, netcdf::sizes_of(variable.chunk).data()));
    if (level_ > 0) check_write(nc_def_var_deflate(file_.id, id, 1, 1, level_));
    if (!is_float(variable.type)) return;
    const Values missing = Values::of(variable.type, {std::numeric_limits<Number>::quiet_NaN()});
    put_attributes(id, {{"_FillValue", missing}});
  }

  int define(const Variable& variable, nc_type type) {
    return in_context(fmt::format("the variable \"{}\"", variable.name), [&] {
      std::vector<int> ids;
      for (std::size_t axis = 0; axis < variable.extents.size(); ++axis) {
        const auto [entry, is_new] = dimensions_.try_emplace(variable.dimensions[axis]);
        if (is_new)
          check_write(
              nc_def_dim(file_.id, entry->first.c_str(), variable.extents[axis], &entry->second));
        ids.push_back(entry->second);
      }
      int id = 0;
      check_write(nc_def_var(file_.id, variable.name.c_str(), type, static_cast<int>(ids.size()),
                             ids.data(), &id));
      put_attributes(id, variable.attributes);
      return ids_[variable.name] = id;
    });
  }

  int put_attribute(int owner, const char* name, const Attribute& value) const {
    if (const auto* values = std::get_if<Values>(&value))
      return nc_put_att(file_.id, owner, name, type_for(values->type), values->size(),
                        values->bytes.data());
    if (const auto* strings = std::get_if<labels::Strings>(&value))
      return nc_put_att_string(file_.id, owner, name, strings->size(),
                               pointers_to(*strings).data());
    const std::string text = labels::text_of(value);
    return nc_put_att_text(file_.id, owner, name, text.size(), text.data());
  }

  void put_attributes(int owner, const TypedAttributes& attributes) const {
    for (const auto& [name, value] : attributes) {
      int code = put_attribute(owner, name.c_str(), value);
      if (code == NC_ENAMEINUSE || code == NC_EBADNAME)
        code = put_attribute(owner, other_name(name, attributes).c_str(), value);
      if (code != NC_NOERR) fail("the attribute \"{}\": {}", name, nc_strerror(code));
    }
  }

  Path path_;
  int level_;
  netcdf::File file_;
  std::optional<netcdf::Hdf5Id> hdf5_;  // The same file, once it is defined, if it is compressed.
  std::map<std::string, int> dimensions_;
  std::map<std::string, int> ids_;
  std::map<std::string, std::string> names_;  // Of the main variables, as stored.
  std::set<std::string> with_fill_as_data_;
};

}  // namespace

std::unique_ptr<Writer> create_netcdf(const Path& file, const Contents& contents) {
  return std::make_unique<NetcdfWriter>(file, contents);
}

}  // namespace tarn::files
