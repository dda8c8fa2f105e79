package install

import (
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlockPattern = regexp.MustCompile("(?s)```.*?```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	linkPattern      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	nonAnchorPattern = regexp.MustCompile(`[^\p{L}\p{N} _-]`)
)

func readProse(t *testing.T, files fs.FS, name string) string {
	content, err := fs.ReadFile(files, name)
	requireNoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

func hasAnchor(page, anchor string) bool {
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(page, -1), func(heading []string) bool {
		return strings.ReplaceAll(nonAnchorPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	})
}

// findDeadLinks checks the file and the heading of every relative link in the project's Markdown pages.
func findDeadLinks(t *testing.T, files fs.FS) (deadLinks []string, linkCount int) {
	requireNoError(t, fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" || strings.HasPrefix(name, "licenses/") {
			return err
		}
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(readProse(t, files, name), ""), -1) {
			link, err := url.Parse(match[1])
			requireNoError(t, err)
			if link.IsAbs() {
				continue
			}
			linkCount++
			target := name
			if link.Path != "" {
				target = path.Join(path.Dir(name), link.Path)
			}
			if _, err := fs.Stat(files, target); err != nil || link.Fragment != "" && !hasAnchor(readProse(t, files, target), link.Fragment) {
				deadLinks = append(deadLinks, name+": "+match[1])
			}
		}
		return nil
	}))
	return deadLinks, linkCount
}

func TestLinkCheckFindsMissingFilesAndHeadings(t *testing.T) {
	deadLinks, _ := findDeadLinks(t, fstest.MapFS{
		"README.md":    {Data: []byte("[a](docs/page.md#1-the-kv-api) [b](docs/page.md#comment) [c](absent.md) [d](docs/) `e[0](x)`")},
		"docs/page.md": {Data: []byte("## 1. The `KV` API\n```\n# comment\n```\n[f](../README.md) [g](../../outside.md)")},
	})
	if expected := []string{"README.md: docs/page.md#comment", "README.md: absent.md", "docs/page.md: ../../outside.md"}; !slices.Equal(deadLinks, expected) {
		t.Errorf("the dead links are %q, expected %q", deadLinks, expected)
	}
}
