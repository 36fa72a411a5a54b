package routing

import "time"

// mapRefreshInterval bounds the age of a map while there are several cells.
const mapRefreshInterval = time.Second

// RefreshMap polls every cell once per mapRefreshInterval, until c is closed. A former owner redirects a call only
// while it runs, so an outdated map would make calls wait for a retired cell. With one cell it sends nothing.
func (c *Cells[T]) RefreshMap() {
	for index := 0; ; index++ {
		cells := c.GetMap().Cells
		if len(cells) > 1 {
			cells[index%len(cells)].Router.RequestViews()
		}
		select {
		case <-time.After(mapRefreshInterval / time.Duration(len(cells))):
		case <-c.closed:
			return
		}
	}
}
