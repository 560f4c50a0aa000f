// Makes an export restore exactly, where the conventions alone would describe it otherwise.
//
// Its variable then has an attribute that holds the array's whole description. That counts only
// while the file's own metadata is as it was exported.
#pragma once

#include "files/label_reader.hpp"

namespace tarn::files {

// Reads back what a closed writer wrote, and adds a note to each variable that needs one. Throws if
// an import would still not give an array's description.
void make_restorable(const Path& file, const Contents& contents, Writer& writer);

// The field that a variable's note describes. None if it has no note, or one that no longer counts.
std::optional<Described> described_as_noted(const Reader& reader, const Stored& variable,
                                            Warnings& warnings);

}  // namespace tarn::files
