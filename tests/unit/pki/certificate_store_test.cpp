#include "pki/certificate_store.h"

#include <gmock/gmock.h>

#include "pki/certificates.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace rwal {
namespace {

using testing::HasSubstr;

class CertificateStoreTest : public testing::Test {
 protected:
  CertificateStoreTest() { EXPECT_TRUE(create_authority(directory_.get_path())); }

  TlsOptions issue_files(int validity_days) {
    return issue_certificate(directory_.get_path(),
                             {"wallet", "write", "engine", {}, std::chrono::days(validity_days)})
        .value();
  }

  void remove_files() {
    const TlsOptions paths = get_certificate_paths(directory_.get_path(), "engine");
    for (const std::string& path : {paths.certificate_file, paths.key_file}) std::filesystem::remove(path);
  }

  TemporaryDirectory directory_;
};

TEST_F(CertificateStoreTest, ReloadRejectsExpiredCertificate) {
  const auto store = CertificateStore::open({issue_files(1)}).value();
  const std::string serial_number = store->get_context().identity.serial_number;
  EXPECT_FALSE(store->reload_files().value());
  issue_files(-1);
  const Result<bool> result = store->reload_files();
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("has expired"));
  EXPECT_EQ(store->get_context().identity.serial_number, serial_number);
}

TEST_F(CertificateStoreTest, ReloadRejectsCertificateOfAnotherLog) {
  const auto store = CertificateStore::open({.files = issue_files(1), .reloads_on_demand = false}).value();
  remove_files();
  ASSERT_TRUE(
      issue_certificate(directory_.get_path(), {"default", "write", "engine", {}, std::chrono::days(1)}));
  const Result<bool> result = store->reload_files();
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("has log_name=default, expected wallet"));
  remove_files();
  issue_files(1);
  EXPECT_TRUE(store->reload_files().value());
}

TEST_F(CertificateStoreTest, LoadsRenewedFilesOnDemand) {
  const auto store = CertificateStore::open({issue_files(-1)}).value();
  issue_files(1);
  EXPECT_TRUE(wait_until([&] { return store->get_context().expiry_time > std::time(nullptr); }));
}

TEST_F(CertificateStoreTest, CertificateExpiresWithItsAuthority) {
  const TlsContext context = CertificateStore::open({issue_files(3650 + 100)}).value()->get_context();
  const std::chrono::seconds difference(context.identity.expiry_time - context.expiry_time);
  EXPECT_EQ(std::chrono::round<std::chrono::days>(difference).count(), 100);
}

TEST(DenyListTest, AcceptsFilesAsEditorsAndOpenSslWriteThem) {
  const DenyList list = parse_deny_list(
                            "\xEF\xBB\xBFSerial = 0a:B1:00:00:00\r\n\r\n# n3\r\nname=\"Old engine\" # "
                            "lost\nserial=0x0F00000000")
                            .value();
  EXPECT_EQ(list, (DenyList{{"Old engine"}, {"AB1000000", "F00000000"}}));
}

TEST(DenyListTest, AcceptsQuotedNamesConcatenatedFilesAndCarriageReturns) {
  EXPECT_EQ(
      parse_deny_list("# lost\rname='a, b #1'\r\xEF\xBB\xBFname=c.example\n#name=d\n# was name=e").value(),
      (DenyList{{"a, b #1", "c.example"}, {}}));
}

TEST(DenyListTest, RequiresExpiryTimeWithSequentialSerialNumber) {
  const Result<DenyList> ambiguous = parse_deny_list("serial=1000", [](const std::string&) { return true; });
  ASSERT_FALSE(ambiguous);
  EXPECT_THAT(ambiguous.error().message, HasSubstr("line 1 is ambiguous"));
  const DenyList list = parse_deny_list("serial=1000\tnotAfter=1970-01-01 00:01:00Z # lost").value();
  EXPECT_TRUE(list.contains({.serial_number = "1000", .expiry_time = 60}));
  EXPECT_FALSE(list.contains({.serial_number = "1000", .expiry_time = 61}));
  EXPECT_FALSE(list.contains({.serial_number = "3E8", .expiry_time = 60}));
}

TEST(DenyListTest, AcceptsSequentialSerialNumberOfPreviousRelease) {
  const Result<DenyList> list = parse_deny_list("serial=1000");
  ASSERT_TRUE(list);
  EXPECT_TRUE(list->contains({.serial_number = "1000", .expiry_time = 60}));
  EXPECT_FALSE(list->contains({.serial_number = "3E8", .expiry_time = 60}));
}

TEST(DenyListTest, MatchesRandomSerialNumberInDecimalOrHexadecimal) {
  const DenyList list = parse_deny_list("serial=1311768467463790320\nserial=0123456789012345").value();
  EXPECT_TRUE(list.contains({.serial_number = "123456789ABCDEF0"}));
  EXPECT_TRUE(list.contains({.serial_number = "123456789012345"}));
}

TEST(DenyListTest, AcceptsLatestExpiryTimeAndEntryInComment) {
  const Result<DenyList> list =
      parse_deny_list("serial=0F\tnotAfter=9999-12-31 23:59:59Z\n# serial=1A\tnotAfter=2030-01-01 00:00:00Z");
  ASSERT_TRUE(list);
  EXPECT_EQ(*list, (DenyList{.expiry_times_by_serial_number = {{"F", {253402300799}}}}));
}

TEST(DenyListTest, NamesInvalidLine) {
  for (const std::string line : {"engine",
                                 "name=",
                                 "serial=engine",
                                 "role=12",
                                 "name=old-engine, other",
                                 "name=old-engine other",
                                 "name=a;b",
                                 "name=aname=b",
                                 "name=aserial=0F",
                                 "serial=0Fname=a",
                                 "serial=0F 1A",
                                 "serial=0F00000000 1A",
                                 "serial=0F00000000name=a",
                                 "serial=0F notAfter=2030-01-01",
                                 "serial=0F notAfter=2030-01-01T00:00:00Zname=a",
                                 R"(name="a", "b")",
                                 R"(name="a"name="b")",
                                 R"(name="a)",
                                 "name=a # lostserial=0F",
                                 "# lostname=a",
                                 "# lostserial=0F\tnotAfter=2030-01-01 00:00:00Z",
                                 "name=a # ticket 7serial=0F\tnotAfter=2030-01-01 00:00:00Z",
                                 R"(# lostname="a b")",
                                 "name=engine-*",
                                 "name=a#1",
                                 "name=CN=a",
                                 "name=\u201Ca\u201D",
                                 "name=a\u00A0"}) {
    const Result<DenyList> list = parse_deny_list("\n" + line);
    ASSERT_FALSE(list) << line;
    EXPECT_THAT(list.error().message, HasSubstr("line 2"));
  }
}

}  // namespace
}  // namespace rwal
