#include "collector/admission/file_relations.h"

#include <algorithm>
#include <filesystem>

#include "capture/files/decompressor.h"

namespace trafmat {
namespace {

std::filesystem::path get_plain_path(const FileIdentity& file) {
  return remove_compression_suffix(file.path);
}

bool is_compressed(const FileIdentity& file) {
  return find_compression_by_suffix(file.path) != nullptr;
}

template <typename Projection>
bool has_equal_part(const std::optional<FileIdentity>& file, const LedgerEntry& entry,
                    Projection get_part) {
  return file && !file->path.empty() &&
         std::ranges::any_of(entry.files, [&](const FileIdentity& other) {
           return get_part(get_plain_path(*file)) == get_part(get_plain_path(other));
         });
}

}  // namespace

bool is_same_file(const FileIdentity& left, const FileIdentity& right) {
  return left.status.id == right.status.id ||
         (!left.path.empty() && get_plain_path(left) == get_plain_path(right));
}

bool is_same_file(const std::optional<FileIdentity>& file, const LedgerEntry& entry) {
  return file && std::ranges::any_of(entry.files, [&](const FileIdentity& other) {
           return is_same_file(*file, other);
         });
}

bool has_same_name(const std::optional<FileIdentity>& file, const LedgerEntry& entry) {
  return has_equal_part(file, entry, [](const auto& path) { return path.filename(); });
}

bool is_in_same_directory(const std::optional<FileIdentity>& file, const LedgerEntry& entry) {
  return has_equal_part(file, entry, [](const auto& path) { return path.parent_path(); });
}

bool may_be_compressed_copy(const std::optional<FileIdentity>& file, const LedgerEntry& entry) {
  return is_in_same_directory(file, entry) && is_compressed(*file) &&
         !is_compressed(entry.files.front());
}

}  // namespace trafmat
