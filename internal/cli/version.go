package cli

import (
	"cmp"
	"regexp"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/internal/base/version"
)

// commitInVersion finds the only record of the commit that an installation from a URL has.
var commitInVersion = regexp.MustCompile(`[0-9a-f]{12}$`)

func (a *app) version() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Show the version", Args: arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			info := cmp.Or(buildInfo(), new(debug.BuildInfo))
			commit, formats := "", []int{}
			for format := 1; format <= int(version.Current); format++ {
				formats = append(formats, format)
			}
			for _, s := range info.Settings {
				if s.Key == "vcs.revision" {
					commit = s.Value
				}
			}
			commit = cmp.Or(commit, commitInVersion.FindString(info.Main.Version))
			release := cmp.Or(info.Main.Version, "(devel)")
			v := map[string]any{"version": release, "commit": commit, "formats": formats, "go": runtime.Version()}
			return a.say(v, "stet %s, commit %s, built with %s; stored formats 1 to %d", release, cmp.Or(commit, "unknown"), runtime.Version(), version.Current)
		},
	}
}

func buildInfo() *debug.BuildInfo {
	info, _ := debug.ReadBuildInfo()
	return info
}
