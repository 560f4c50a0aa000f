// How fields that agree become one. Both a join and an append follow these rules.
#pragma once

#include "files/dataset.hpp"
#include "files/warnings.hpp"

namespace tarn::files {

std::optional<std::size_t> axis_of(const Variable& variable, const std::string& dimension);

ElementType common_type(ElementType a, ElementType b);

// A grid mapping is its attributes, but xarray's concat repeats its value along time. This leaves
// one value.
void make_mappings_single(Field& field, const std::string& time);

// Leaves `whole` with the attributes that are true of `next` too, and with what only `next` says of
// the numbers' meaning. An array may have attributes from its owner, so with `is_array` the
// variable keeps those that `next` lacks, and there is a warning for each that it loses.
void merge_attributes(Field& whole, const Field& next, bool is_array, Warnings& warnings);

// A label that lies along time in each part. It has the first's units, and a type that holds all.
Label joined_label(const std::vector<const Field*>& parts, const std::string& name,
                   const std::string& time);

}  // namespace tarn::files
