#include "common/file.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <set>

#include "support/test_utilities.h"

namespace trafmat {
namespace {

TEST(FileTest, WritingThroughASpareAlternatesBetweenTwoFiles) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "state";
  ASSERT_OK(write_file_through_spare(path, "first"));
  // Open descriptors keep the file system from reusing the inode numbers.
  std::vector<FileDescriptor> versions;
  std::set<ino_t> inodes;
  for (const std::string contents : {"a longer text", "b", "", "last"}) {
    ASSERT_OK(write_file_through_spare(path, contents));
    EXPECT_EQ(*read_file(path), contents);
    struct stat attributes{};
    ASSERT_EQ(fstat(versions.emplace_back(open_file(path, 0).value()).get(), &attributes), 0);
    inodes.insert(attributes.st_ino);
  }
  EXPECT_EQ(inodes.size(), 2U);
}

}  // namespace
}  // namespace trafmat
