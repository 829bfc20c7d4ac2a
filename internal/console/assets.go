package console

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed web
var assets embed.FS

// contentPolicy allows only the console's own files. Trusted Types make the
// browser refuse any assignment of a string as markup.
const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// NewAssetHandler serves the console's files, which hold no data and need no token.
func NewAssetHandler() http.Handler {
	root, _ := fs.Sub(assets, "web") // The name is valid.
	files := http.FileServerFS(root)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		files.ServeHTTP(writer, request)
	})
}
