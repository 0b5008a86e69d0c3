package volume

import (
	"testing"
)

func TestAnImageKeepsTheNamesOfASymbolicLinkTogether(t *testing.T) {
	t.Parallel()
	const describe = `find links -printf '%p %y %m %n %U:%G %T@ %l\n' | sort; find links -type l -printf '%i\n' | sort -u | wc -l`
	var want string
	made, err := MakeImage(t.Context(), t.TempDir(), func(root string) error {
		want = shell(t, root, `mkdir -p links/other && cd links
			for size in 1 59 60 4095; do
				ln -s $(printf %0${size}d 7) $size && chown -h 5:6 $size && touch -hd 2040-01-02 $size && ln -P $size "other/a \"$size" && ln -P $size z$size
			done
			ln -s alone single && cd .. && `+describe)
		return nil
	}, func(int64) error { return nil })
	check(t, err)
	defer made.Close()
	check(t, fsck(t.Context(), made.file.Name()))
	im := newImage(t, made.Size)
	im.apply(t, made.Blocks)
	if got := shell(t, openVolume(t, im.config(t)).Path(), describe); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}
