#include "server/console_assets.h"

// Defines `symbol` as the NUL-terminated contents of the file at `path`.
#define EMBED_TEXT_FILE(symbol, path)                                           \
  asm(".pushsection .rodata\n.globl " #symbol "\n" #symbol ":\n.incbin \"" path \
      "\"\n"                                                                    \
      ".byte 0\n.popsection");                                                  \
  extern "C" const char(symbol)[]

EMBED_TEXT_FILE(kConsolePage, SOURCE_DIRECTORY "/web/index.html");
EMBED_TEXT_FILE(kConsoleIcon, SOURCE_DIRECTORY "/web/icon.svg");
EMBED_TEXT_FILE(kConsoleScript, BUNDLE_DIRECTORY "/console.js");
EMBED_TEXT_FILE(kConsoleStyleSheet, BUNDLE_DIRECTORY "/console.css");
EMBED_TEXT_FILE(kOpenApiDocument, SOURCE_DIRECTORY "/docs/openapi.yaml");

namespace trafmat {

std::vector<ConsoleAsset> list_console_assets() {
  return {{"/", "text/html; charset=utf-8", kConsolePage},
          {"/icon.svg", "image/svg+xml", kConsoleIcon},
          {"/console.js", "text/javascript; charset=utf-8", kConsoleScript},
          {"/console.css", "text/css; charset=utf-8", kConsoleStyleSheet},
          {"/openapi.yaml", "application/yaml", kOpenApiDocument}};
}

}  // namespace trafmat
