package cli

import (
	"cmp"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func (a *app) version() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Show the version", Args: arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			info := cmp.Or(buildInfo(), new(debug.BuildInfo))
			v := map[string]string{"version": cmp.Or(info.Main.Version, "(devel)"), "commit": "", "go": runtime.Version()}
			for _, s := range info.Settings {
				if s.Key == "vcs.revision" {
					v["commit"] = s.Value
				}
			}
			return a.say(v, "stet %s, built with %s", v["version"], v["go"])
		},
	}
}

func buildInfo() *debug.BuildInfo {
	info, _ := debug.ReadBuildInfo()
	return info
}
